# One restore for a named snapshot

**Problem.** `recover --snapshot` tried the snapshot before each fence by a restore of its own, and dropped the result. At 50 million accounts on 125 MB/s that filled the link. The command took this for silence and began again,
while the first trial ran on. One run refused on sound links, and another grew from 3.4 to 8.3 GiB.

**Options.** Skipping the trial after a dry run trusts that nothing has changed, and leaves a run with no dry run at two restores. Cancelling a trial with its call still restores twice.

**Decision.** The trial is the early restore, of which a machine has one. A second trial joins it, one for other choices calls it off, and the recovery takes its state. In `field/keepers/test_staging.py`, restores on each machine,
from the dry run to the opening:

| onto | 0.5.0 | now |
| --- | --- | --- |
| empty machines | 2 | 1 |
| replicas of an idle service | 3 | 1 |

A machine in a trial is waited for until it is gone, at 15 s. While any machine reports a restore, the others are quiet only after 5 s, and its own test of a link has 12 s. The price is that a machine which goes dark in a long restore is noticed 4 s later.

**Left.** Signs of life still share the link with the pieces.
