# A shorter clone noted the conflict, and was overlooked

**Found by** a model, reading why the last resort does not look for a shorter history. It then showed it on real processes.

**How it showed.** Images of the replicas took five payments, and then read the shared archive, in which the real service had gone 750 further. They noted the conflict. The last resort recorded a loss
after seqno 777, although the two histories part after 24.

**Cause.** The note names the runs that the clone saw, which were the real ones, and where its own ledger ended. That end was used only if the chosen history held it.

**Fix.** An end that the chosen history lacks is a fork. The search reads the 64 runs at and before that end, and dates the loss where one of them parts. If the clone uploaded none, the loss begins with the identity.
`kedge archive init` closes the note, as before.

**What is left.** A clone that runs on the archive notes the conflict, or is noted, within 5 s. One whose files are copied in by hand is not, and is found only if it leads further than the real history.

| to find it | why not |
| --- | --- |
| Go by the names of runs | They hold no root, and every other run of the real service is a loose end too. |
| Read the newest 64 runs in every search | That is eight minutes of history, and may be a gigabyte. It would pass the test and miss yesterday's clone. |
| Read every run of the identity | Runs are never deleted, so that is several times the ledger, in the worst hour. |

**The last was then built,** and taken out again. It is commit 74181410. It lists the identity's runs, reads each, and asks whether the chosen history holds its signed end.
`test_a_loss_begins_where_a_shorter_clone_parted` passed with it. But each search of the archive then grows with the identity's life. These are the two searches of one dry run, with 200 payments a second and no clone:

| the service had run for | runs | sealed ledger | requests, before and after | read, before and after |
| --- | --- | --- | --- | --- |
| 1 minute | 10 | 0.6 MB | 41 and 86 | 0.2 and 2.8 MB |
| 5 minutes | 41 | 2.9 MB | 42 and 228 | 0.5 and 14.7 MB |

That is about two requests for each run, and over twice the ledger's bytes, in every search. By projection, a year has four million runs, and one search at 16 requests of 20 ms at once takes close to three hours.
Every last resort would pay that, to guard against one that follows a merge by hand.

No cheaper search is complete. A run's name holds no root, so any run that a search leaves unread could be the clone's. Reading only each run's end would save bytes, and still take a request for each.
Names with a root would not help either: the real history's root at that seqno must be read to compare it, and a clone under an earlier release writes the old names.

A clone that keeps an archive of its own leaves no trace at all, so no search can promise to date a loss before every clone. A bank that paid on one does not rely on it: its halt names only a seqno that the ledger is proved to hold.

**Tests.** `field/archive/test_shorter_clones.py`. The case that is left is expected to fail.
