# Payments never resumed when the site that returned was behind the leader's log

**Found by** a model, testing the core with random faults.

**How it showed.** A site was down while a snapshot was cut, and the leader had restarted since. Another site failed, and the first
came back. Five replicas and three sites ran and reached each other, and nothing committed, for good.

**Cause.** A follower that lacks the start of the leader's log is told so through Raft's snapshot, which the library fetches from the
task that applies entries. That task waits until an entry is in enough sites, and the site that it waited for was that follower's.

**Fix.** On any conflict the leader itself asks whether the follower holds the start of its log, which sends one that does not to
restore. Raft hears of the conflict only once it does, and so never asks for the snapshot. Applying without waiting was no
choice: what the leader has applied is how the followers learn what is released.

**What remains,** by reading. A leader gives up a sealed segment that it cannot read back through the same task. If the follower that
needs that segment is also the missing site, they wait for each other until another site returns or the leader restarts.

**Cost.** One more round trip for each conflict, which is when a follower is first probed or has lost entries.

**Test.** `test_a_needed_site_catches_up_from_before_the_leaders_log`, in `field/test_restarts.py`.
