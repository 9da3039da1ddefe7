# Payments never resumed when the site that returned was behind the leader's log

**Found by** a model, testing the core with random faults.

**How it showed.** A site was down while a snapshot was cut, and the leader had restarted since. Another site failed, and the first
came back. Five replicas and three sites ran and reached each other, and nothing committed, for good.

**Cause.** A follower that lacks the start of the leader's log is told so through Raft's snapshot, which the library fetches from the
task that applies entries. That task waits until an entry is in enough sites, and the site that it waited for was that follower's.

**Fix.** On any conflict the leader itself asks whether the follower holds the start of its log, which sends one that does not to
restore. Raft hears of the conflict only once it does, and so never asks for the snapshot. Applying without waiting was no
choice: what the leader has applied is how the followers learn what is released.

**Under a disk budget** it happened with no restart. A model reproduced that from this entry: once the site was 96 MiB behind, the leader
could not read the segments that it had dropped, and Raft asked for the snapshot with no conflict. A leader that is short of sites now sends such a node to
restore, and then hands over, since only a new term makes Raft look at that node afresh. Two other ways were weighed. To report the node's new end to
Raft breaks the library's assertions, and would count unanswered messages as answered. To reload the leader leaves it cleared with an old state, or else suspect.

A sole replica had nobody to hand over to, and stayed stopped. The library ignores a leader's call for an election, but has one stand again whose
hand-over runs out of time. So it hands over to itself, which takes one election timeout.

**Cost.** One more round trip for each conflict, which is when a follower is first probed or has lost entries. Under a budget, an election.

**Tests.** The three `needed_site_catches_up` ones in `field/availability/test_restarts.py`.
