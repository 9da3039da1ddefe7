# "Nothing is lost", against witnesses that were not heard

**Found by** models, reading the recovery after its first fixes. The tests are in `field/recovery/test_lossless_verdicts.py`.

| how it showed | cause | fix |
| --- | --- | --- |
| Five rolled-back disks were recovered as lossless, although a machine had noted a later commit beside its key | only the roll call read that mark | the mark has the commit point's root too, and is compared like any other witness |
| Old replicas and an old copy of the operator's folder reopened behind a successor that only the archive knew | the archive was read only on a rumour | every recovery reads it |
| Rolled-back machines were recovered without 300 payments that the archive held | the same | its end is a witness |

Comparing the mark's entry id would not do. Disks that forgot a term use its ids again, and a lost blank entry is no loss.

**Cost.** A recovery with enough disks searches the archive beside its look, and waits up to 5 s for that before its fence. If it is
not read by then, the count of disks stands, with a warning. A clone or a stranger who can write to the archive now makes such a
recovery refuse until `--without-archive` is given. A restarted node's mark takes one more comparison of roots.

**What is left.** The mark is up to a second old, which [the pledge makes up for](last-second-of-a-rollback.md), and goes back with an image of the whole machine.

## What the fixes broke

Found by a model that attacked them.

| how it showed | cause | fix |
| --- | --- | --- |
| A deposed leader's disk was recovered with a loss of the whole epoch | a mark differed from its uncommitted tail, and was taken for a fork | only a mark within what is known to be committed shows one |
| After a clone's recovery and `archive init`, every disk counted and a loss was still offered | only a rival of the same identity counted as seen to | so does a later one |
| Once a clone had been seen to, 300 payments that only the archive held were dropped as lossless | the whole archive was then ignored | only its forks are, and a successor if one was noted |
| The operators' own import, with 900 payments, was passed over as planted | every import was | only an open segment with no payment is |
| A late word from the archive left a healthy service fenced | it was heeded behind the fence | what it said before the fence stands |
| After going back, and before any payment, a recovery advised the abandoned certificate | its line had the higher epoch, and had not been outlived | with enough disks only descendants count |

## A planted successor

**Found by** a model, testing known limits. A stranger ran `recover --import` on a backup, and put the result in the archive. That
blocked the next recovery, or dated its loss at the backup.

**Fix.** An import's link counts one disk of one. Where the history that it ends has several voters, no recovery of this service can
have made it. So its open segment is passed over with a warning, if it holds no payment. **Test:** `test_a_planted_successor_is_ignored`.

**No fix exists** for a stranger who pays on his import, or accepts a loss and replaces the operators. Root does just that when every key is lost,
with nothing but the files, so no signature can be required. Passing over such a successor could drop real payments unsaid.

Having an operator sign every opening would not help. It shows that a signed successor is real, and those are believed already. An
unsigned one is a stranger's, or root's, or one that release 0.3.0 made, and the stranger runs the very commands that root does on the
same files. So it must still stop a recovery. Requiring the signature would end the only way back from the loss of every key.
