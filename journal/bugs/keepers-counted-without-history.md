# The status counted keepers that could not have helped

**Found by** models, testing keepers and recoveries. `kedge status` said "5 of 5 keepers work" of keepers that had only a snapshot, after an import or
while they were emptied in turn. The replicas were then lost, and the history and its ids with them. It also called a site safe to lose by the help of a
dead keeper, and counted keepers on one machine as separate failures.

**Cause.** The verdict went by the leader's view of who takes payments. Whether a keeper had the history was asked only before it was listed, and even
then it was enough to have what the other keepers had.

**Fix.** The leader keeps asking, and a listed keeper says yes only if it has everything. The verdict also reads each keeper's own status, so it is not
behind the leader's last question. Where no node has all the history, an open keeper has all that there is. Failures are counted by the hosts in the URLs.

**Not done.** Keeping a keeper from taking payments until it has the history. That would stop a service for hours, to guard a copy that the replicas still have.
Counting a service on one machine as surviving no failure: its status would then show no process that fails, so it says that it has one machine instead.

**Test.** `field/keepers/test_verdicts.py`.
