# Consecutive statements left settled payments out

**Found by** two models, one testing the clients and one keeping a record of requests.

**How it showed.** With no fault, statements for [t0, t1), [t1, t2) and so on, each made just after its end, had 11 to 21 of 3,200
payments on none of them. A statement until 2030 gave a closing balance too.

**Cause.** A block is dated before it commits. A time that no committed block had reached was placed at the ledger's end, as if
nothing more could come before it. After a change of leader, slower clocks could date new payments before it as well.

**Fix.** A read that names a time asks the leader for a commit point that settles it: a committed transaction of that time or later,
or else a floor that a majority has stored, and an entry after it. [Statements](../designs/statements.md#times-and-bounds) has
the steps. A balance at a time that is still to come is refused.

**Tried on paper.** Waiting for the clocks alone fails when the median steps back. An empty block cannot carry the time, since
every release refuses one with a stamp. A transaction that changes nothing needs a new format, and would let any read add to the ledger.

**Cost.** A read that names a time has a round trip to the leader of its own. On a quiet ledger the first for a new time takes 20 ms,
a note on each node and an empty block. Appends, their answers and commit points have a last field that 0.3.0 passes over. Until the
leader and a majority are upgraded, an upgraded node gives a 503 for a time after the last transaction.

**What is left.** The floor lies in the data directories, and [a recovery carries it over](../bugs/recovery-leftovers.md). If a recovery has
none of the majority that stored it, payments can be dated before it.

**Test.** `field/reads/test_final_times.py`.

## One slow clock made a good time a 400

**Found by** a model, testing reads. A replica whose clock was a day behind took any quiet hour for a leap into the future, since it
judged by its own clock. It now has the leader's reading of all the clocks, from the same call. The test is in the same file.

## A change of leader made a past time a 400

**Found by** a model, testing the fix above, which caused it. On a ledger that had been quiet for over a minute, a read for a past
time was told, as a final answer, that the time was still to come. A new leader that had heard no clock took the last payment's time
for now. By reading, the same followed when it had heard two of three clocks and one was slow.

**Fix.** Such a leader first confirms itself, and the answers carry readings. If it still has no majority's, or the time lies between
clocks that disagree, the read is a 503. **Cost:** one more round trip in the first case, and in the second, pages `until` such a time
wait too. **Test:** `field/reads/test_times_in_elections.py`.

## A node of 0.3.0 still answers too early

**Found by** a model, reading the upgrade steps, and then shown on a service with one such replica and two upgraded ones.

**No upgraded node can mend it.** Release 0.3.0 asks the leader for a commit point without saying what the read is, and answers for any time, even a future one.
A leader could only refuse every read of such a node, and then a rolling upgrade would stop reads. If that node leads, it asks nobody. A client could refuse every answer of
that release, and would then give no statement from a service that is not upgraded. So the upgrade steps say to make statements
afterwards. **Test:** `test_a_time_is_final_at_a_replica_that_is_not_upgraded_yet`, which is expected to fail.

## The floor moved into the log

The floor lay in the replicas' data directories. With those lost and the new clocks behind, payments were dated before a time that a
statement had closed.

| option | verdict |
| --- | --- |
| Store the floor on keepers too, and carry it through their restarts and recoveries | a third copy of the mechanism, and no help to a service without keepers |
| An empty block with a time | mirrors and the archive go by seqno, and would not get it |
| A leaf that changes nothing, in format 4 (chosen) | every holder of the log has it for free |

**Cost.** A read can now add a leaf of about 30 bytes, but only when no payment has come for 20 ms after its time, and waiting reads
share one. A bank's checkpoint covers that leaf, so a recovery that loses it halts the bank instead of changing its statement in silence.
