# Keepers that could not hold each other's ends never counted

**Found by** [a seed of the simulation](../decisions/simulation.md#seeds-for-050), and by a model, testing keepers. Two keepers held a dead branch, or
had been away since before the history that the others had dropped, with the archive gone. All five restarted, and none counted again.
`kedge recover` said that only a bare majority answered, or advised `--without-keepers`.

**Cause.** To count, a keeper had to hold the ends of three others. To give way, it needed three that count.

**Fix.** A whole keeper passes over an end that comes before, or parts from, what its own disk showed to be released. A keeper whose end
nobody can compare gives way to three that count, as a branch does. The refusal names rival histories.

**Not done.** Letting a keeper give way to any log that is signed as released. A thief of the service key could then take payments from keepers.

**What is left, and why.** Keepers 1 and 2 hold block x, and 3 to 5 hold block y, with nothing after it. Perhaps y was acknowledged. Or x was, by
1 to 3, and keeper 3 was then put back from an image, was sent y, and restarted. The logs are the same, and start numbers do not tell a
rollback from a restart. So that takes `--disks-intact`.

**Cost.** Waking now trusts the service's signature on a release, in a log from before the start. To abuse that takes the service key,
an image of a keeper's machine, and a further restart of that keeper.

**Test.** `field/keepers/test_rival_tails.py`, `test_without_the_archive.py`, and the model.
