# Design review

The crates were written in parallel, so a model that wrote none of them read them afterwards for
logic written twice, dead code, unbounded queues and ways round the verifier.

It read all of `trust`, `client` and `node`, except the mirror's piece fetcher and relay follower;
most of `restore`; and parts of `store`, `books` and the command line. It did not read the executor,
`synth`, the benchmarks or the Python. A search for repeated lines found 52 pairs, nearly all
boilerplate. Every repeat that mattered was the same idea in different words, found by reading.

## Faults found and fixed

**A tampered archive could name a member.** A leader read old entries for a lagging follower from its
disk or the archive, on checksums alone, since "the follower checks the signatures". But nothing signs
a membership entry, and a replica hands the service key to any member. It needed a dropped or damaged
local segment. The attack was found by reading, and was not run on a cluster.

The cause was two readers of sealed entries. The one in `restore` refused the archive for this very
reason, and was tested and documented, but no replica called it.

| option | why or why not |
| --- | --- |
| never read the archive | under a disk budget, a lagging follower would halt the leader's consensus |
| hash all of a segment's entries as it is sealed | hashes every transaction once more, which the signatures already fix |
| hash the ids, memberships and block signatures | chosen: a few hundred bytes an entry, outside the log's lock |

With no sealed entries kept in memory, 30 seeds of the simulation read segments back 325 times, and
every true copy matched its hash.

**A mirror could fill a replica's memory.** Replies were bounded in number (65,536 a connection) but
not in bytes, and a forwarded page's limit was checked only by the mirror. A node now reads no further
call while 64 MiB of replies wait. Pages are clamped where they are answered, and a mirror's calls are
held to 4 KiB and 128 at once.

**Two faults with rival recoveries**, both safe refusals, showed in
`recoveries_that_start_at_once_leave_one_service`, six copies at once on a loaded machine.

- 1 run in 18: a restore swept away the half-written note of a `Record` step beside it. The sweep now
  takes the note's lock.
- Then 2 in 72: the loser was told that too few disks count, and advised to accept a loss. The first
  guess was lagging replicas, but in one run all five were "short" by the same three transactions. That
  fits a winner's engine that is stopped before its first election, and notes a reach that the parent's
  log lacks. The command now says `recovery_superseded` if a rival has published meanwhile.
  Since then 120 runs of 120 have passed.

## Tidied

| what | now |
| --- | --- |
| three atomic writes of keys and certificates, and two bounded reads | `node::files` |
| a second `Refusal` in the command line | the node's |
| `History::entries_from`, views of several unsealed parts and `Nodes::add_path`, which the product never called | removed |
| `history/library.rs`, which also listed shelves and cached | `library`, `rack` and `recent` |
| signing an envelope twice; stripping a byte-order mark twice | once each |
| `proptest` and `hashbrown`, and `hex` and `tempfile` in crates that did not use them | removed |

`trust` showed no fault. Its five tokens have no public constructor and cannot be deserialised.

## A second pass

| what | now |
| --- | --- |
| refusal codes were strings, and some decide control flow | `trust::Code`. It lies in the lowest crate because that crate's errors have codes too. It travels by name, so replicas of two releases agree. A test holds it against the docs, and found one code with no next step |
| `engine` and `replica` imported each other through `Host` | `host` lies below both, with the setup, the vault and the notes. Smaller circles in `restore` and `synth` went too |
| `Link`, `Caller`, `Holding`, `Standing`, `Ending` and `Recovery` each named unrelated types | a link is an endorsement; the others are `Connection`, `Dialer`, `HeldSnapshot`, `Situation` and so on |
| a recovery read a stopped replica's open segments three times | twice: the restore takes the log that the fence read. The look cannot be reused, since the count must follow the fence. Not timed |
| four places spelled out the signing of a receipt, and two the nodes for its proof | `Signer::receipt` and `OpenPart::nodes_for`. The keeper still does not call `History::receipt`: it proves a leaf that no history holds yet |
| TLS handshakes under way had no bound but time | [4,096](operator-keys.md#handshakes) |

Putting bad input under a memory cap into a test found one fault. `kedge pay --file` parsed up to
256 MiB of rows before anything counted them, and aborted under a cap of 1 GB on 26 million short ones.

## Left, and why

- **`check_reach` still calls a disk short** when the reach is a successor's that never opened. Passing
  over that note would loosen a check on lost payments, and needs the model and the simulation.
- **`State::apply_all` takes plain deltas.** `restore` checks each against proven evidence first, but no
  type says so. It is on the timed path.
- **`custody/survey.rs` proves evidence itself**, not through `TrustedSpan`. Its root is the replica's
  own, from which `trust` rightly makes no token, and the result only decides a repair.
- **Two framings and four backoffs stay.** Mirrors stream raw bodies after a message, which calls do
  not. The backoffs run on different things: time waited, jittered doubling, a restore's cost, and steps.
- **`store` keeps its own atomic write**, since that one must go through the fakeable disk.
- **`verify_consistency` has no caller** but the published vectors that check the tree against it.
