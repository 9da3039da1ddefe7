# Keepers that could not hold each other's ends never counted

**Found by** [a seed of the simulation](../decisions/simulation.md#seeds-for-050), and by a model, testing keepers. Two keepers held a dead branch, or
had been away since before the history that the others had dropped, with the archive gone. All five restarted, and none counted again.
`kedge recover` said that only a bare majority answered, or advised `--without-keepers`.

**Cause.** To count, a keeper had to hold the ends of three others. To give way, it needed three that count.

**Fix.** A whole keeper passes over an end that comes before, or parts from, what its own disk showed to be released. A keeper whose end
nobody can compare gives way to three that count, as a branch does. The refusal names rival histories. A log shows a release only in its next block, so a keeper also
notes the release of a last block that has stood for a round. That costs one sync in each lull, off a payment's path.

**Not done.** Letting a keeper give way to any log that is signed as released. A thief of the service key could then take payments from keepers.

**What was left.** Keepers 1 and 2 hold block x, and 3 to 5 hold block y, and they restart before they have noted a release. That took `--disks-intact`, until [keepers stored what they held while they counted](../decisions/rival-last-blocks.md).

**Cost.** Waking now trusts the service's signature on a release, in a log from before the start. To abuse that takes the service key,
an image of a keeper's machine, and a further restart of that keeper.

**Test.** `field/keepers/test_rival_tails.py`, `test_without_the_archive.py`, and the model.

## A recovery beside a dead branch

**Found by** a model, testing keepers. Two keepers held a dead branch, and two of the other three were down. None had restarted, yet the recovery refused. With `--without-keepers` it kept the dead branch, which was the longer.

**Cause.** Only a keeper whose end lies in the chosen log is a witness. A report does not say how far its log is signed as released, although waking goes by that.

**Fix.** [A report says how far its log is released](../decisions/rival-branches.md), and the last resort is refused there.

**Test.** `test_three_keepers_that_kept_running_suffice_although_two_hold_a_dead_branch`, and those after it.
