# Following a recovery

Every recovery changes the certificate. Handing it to 14 banks was 56 of a disaster's 108 manual steps, and
each mirror needed a file copied too. The replicas now sign the successor; this is about those who follow.

## Where the checkpoint goes

| option | outcome |
| --- | --- |
| a field in the JSON body | built first, and dropped. A released test compares the bytes of a resent request's answer with the first, and failed: the resend is committed in a later block, so its checkpoint differs. A bank may do the same |
| the tree at the request's own last seqno | the same for every resend, but a resend would then have to read history. Not built |
| a header | chosen. Bodies do not change, and a client reads it in one place for every kind of reply |

The leader folds the frontier once for each block that has replies: at most 40 hashes. A consistency proof is
the inclusion path of the old tree's last leaf with its lowest part folded, so it needed no new reads.

A caller chooses where a proof starts, so one from format 1 would hand out any unsalted leaf's hash. Asking
only that `from` be a format 2 leaf is not enough: inside the upgrade's padding, the proof still holds small
format 1 subtrees. So the leaf at the multiple of 64 below `from` must be salted.

## Checking every connection

A connection pool hides new connections, and a pool for each certificate cannot ask a node that does not
verify. So the Rust client keeps one HTTP/2 connection to each node itself, and verifies the certificate
after the handshake. Following then costs no second handshake, only two requests.

Three rules came from what went wrong:

- **Only an open node can stop a caller.** The checker killed a recovery after its publication. Nodes that
  waited under the unopened identity gave a lineage without its succession, and every bank stopped for a
  recovery that had lost nothing.
- **A stranger cannot stop a caller quickly.** A halt is final at once only from a node in the pinned roster
  or under the held certificate. At first `succession_invalid` was never final, and one keyless node among
  seven made `kedge follow` wait 26 s to say so.
- **Checkpoints of two processes are not merged by size.** After a rollback the longer one may be on the
  new history, and would hide the other. A process has its own and the file's proved.

A proof may need a segment that only the archive has, and payments must not wait for the archive. Under the
same identity such a proof is owed, and asked for again. A change of identity does wait.

## Mirrors

Restarting each mirror on a snapshot is a storm, which takes 500 of them longer than the 5 s that we aim
at ([mirror-swarm.md](mirror-swarm.md)). The same history executes to the same state, so a mirror keeps its
books once the successor has proved their size and root. They stop at different seqnos, and a parent that is
ahead of its child could not feed it, so all ask for the feed from 16,384 transactions before the recovery.

Wrong guess: mirrors sometimes said "fell too far behind" within 0.2 s of a restart of every replica, and
then waited 15 s for a snapshot newer than any that existed. We blamed a race between the backlog and the
sealer, and added retries, which changed nothing. A replica with no directory yet turns a mirror away in the
replicas' protocol, whose first byte, the version 1, reads as the variant `Feed::Gone`; and postcard ignores
what is left over. Messages must now use all their bytes.

## Figures

`kedge bench disaster` with `kedge recover`, 7 replicas, 100 mirrors and 14 banks at 3,000 payments a second,
all on one 32-core machine that other work kept at a load of about 200. The build was not optimised fully.
Seconds from the first replica's opening:

| banks | first bank | all 14 | median mirror | last mirror | snapshots fetched |
| --- | --- | --- | --- | --- | --- |
| follow | 0.03 | 0.09 | 0.84 | 1.13 | 0 |
| follow | 0.10 | 0.20 | 1.17 | 1.74 | 0 |
| follow | 0.08 | 0.11 | 0.99 | 1.50 | 0 |
| read the operator's file (`--hand-out`) | 0.03 | 0.09 | 1.20 | 2.02 | 0 |

Most of a mirror's time is probably the wait for its next look, which comes once a second so that a fleet does
not bury the replicas in handshakes while they restore.
