# A checkpoint that is known to be the newest

A client may follow an approved recovery only if the new history holds everything that it was told. The
checkpoint used to reach its file up to 250 ms after the reply. At 2,000 payments a second, a gateway that
was killed would have forgotten 500 of them.

## Where to store it

| option | outcome |
| --- | --- |
| replace the state's file before each reply | two syncs a reply. Without them a crash can leave the file empty, and the pinned policy is in it |
| a slot for each process, with no lock | nobody can tell a dead process's slot from a paused one's, and following needs a barrier across all slots |
| one sector, written in place under the folder's lock | chosen. It needs no sync while the machine runs, and the boot id says when it has not |

Only a checkpoint above the process's last is stored, and replies that wait together share one write. So the
cost goes by blocks and not by payments. One store takes 53 µs in Python.

## The order

A client must stop the parent's replies, then read its checkpoint, then check. A flag "leaving" in the file
would do that, but a process that died with it set would stop the others. Instead the proof is fetched first.
The client then takes the lock that every reply needs, reads the checkpoints again, and moves on only if each
is among those proved. If not, it lets go and asks again. Nothing is left to undo.

A process that is paused with the lock must not stop payments. After 0.5 s the others remove the record,
which makes it unknown. They then read it once more, and a follower looks whether it is still linked after
writing it, so one of the two sees the other.

At first every check of a connection took the lock too, twice, and waiters polled it every 100 µs. On separate
machines, 14 clients that started at once on one folder paid 1.5 to 2.5 s after the opening, against 0.09 s
for release 0.2.0. Checks now read without the lock, and take it only to write. On one machine with syncs slowed
to 15 ms, failed tries for the lock fell from 12,000-22,000 to 2,100-2,500. The delay itself did not show there.

## Unknown, and known again

An unknown checkpoint that stayed so would halt every bank that had ever rebooted. A replica's reply is
confirmed after its request was sent, so it covers all that anyone was told before. The record holds a random
number while in doubt, and only a reply to a request that left after that number was read clears it. A
mirror's signed checkpoint can be stale, so it clears only a folder's first doubt.

Release 0.2.0 stores nothing before it delivers. It gives itself away by rewriting the state without the new
fields. If a record exists by then, the folder is shared until a person says otherwise; if none does, it was
an upgrade. One that is killed within 250 ms of its first reply leaves no trace.

## Exactly those that were told

A client used to keep the checkpoint of each connection's proof. An idle bank that merely reconnected would
then have stopped for a loss of other banks' payments. It now keeps only those of replies that it delivers.
A checkpoint still covers a whole block, so a bank that only read a balance in the lost part stops too, rightly.

## Whether the old identity still commits

We planned an endpoint that signs a nonce. The TLS handshake is already the replica's own signature on fresh
bytes, so a confirmed read over that session shows the same, also from a replica of 0.2.0. Waiting 250 ms
for seven dark replicas would have used up the whole time allowed after the opening. A client has been
probing them since its payments stalled, so the time for which a probe has been open counts towards the wait.

With seven replicas dropping every packet and five spares, three Rust banks paid again 0.10 to 0.19 s after
the first spare opened, and three Python banks 0.10 to 0.26 s. Those are four runs of a debug build, on one
machine at a load of 70 to 125.

## A certificate in the file

Any certificate that the state did not name counted as a person's decision, and erased the checkpoint. Ignoring
every older one was considered and dropped: an operator who goes back on purpose would have had the file
overwritten by `kedge status`. An older or earlier one is now taken, with the checkpoint kept. Only the two
that this client itself moved on from are ignored.

## Python at a distance

With 80 ms added to each round trip inside the client, release 0.2.0 took 60 s, its whole patience, to halt. It
asked the nodes in rounds of 250 ms and forgot each round's answers, and no check fits in one. Each node's last
word now stands for the whole call: 0.63 s.
