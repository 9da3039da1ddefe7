# "Nothing is lost", against witnesses that were not heard

**Found by** models, reading the recovery after its first fixes. The tests are in `field/test_lossless_verdicts.py`.

| how it showed | cause | fix |
| --- | --- | --- |
| Five rolled-back disks were recovered as lossless, although a machine had noted a later commit beside its key | only the roll call read that mark | the mark has the commit point's root too, and is compared like any other witness |
| Old replicas and an old copy of the operator's folder reopened behind a successor that only the archive knew | the archive was read only on a rumour | every recovery reads it |
| Rolled-back machines were recovered without 300 payments that the archive held | the same | its end is a witness |

Comparing the mark's entry id would not do. Disks that forgot a term use its ids again, and a lost blank entry is no loss.

**Cost.** A recovery with enough disks searches the archive beside its look, and waits up to 5 s for that before its fence. If it is
not read by then, the count of disks stands, with a warning. A clone or a stranger who can write to the archive now makes such a
recovery refuse until `--without-archive` is given. A restarted node's mark takes one more comparison of roots.

**What is left.** The mark is up to a second old, and goes back with an image of the whole machine.

## A planted successor

**Found by** a model, testing known limits. A stranger ran `recover --import` on a backup, and put the result in the archive. That
blocked the next recovery, or dated its loss at the backup.

**Fix.** An import's link counts one disk of one. Where the history that it ends has several voters, no recovery of this service can
have made it, so it is passed over with a warning. **Test:** `test_a_planted_successor_is_ignored`.

**No fix exists** for a stranger who instead accepts a loss and replaces the operators. Root does just that when every key is lost,
with nothing but the files, so no signature can be required. Passing over such a successor could drop real payments unsaid.
