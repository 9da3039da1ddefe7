# Three wrong clocks of seven dated the ledger a year ahead

**Found by** a model, testing the core.

**How it showed.** One site's clocks were a year fast. At the next change of leader the ledger's time leapt, for good.

**Cause.** A new leader took the median of the first majority that it heard, and three of four or five are the middle.

**Fix.** A block's time is one that a majority of all the voters have reached, whatever the unheard ones read (`rules::clocks`). A
candidate forgets the readings of earlier terms.

**Cost.** With three of seven down, one slow clock cannot be told from three fast ones. It can then hold times back, though never
before the last block's, unless that shows it to be wrong.

**No fix exists for that.** Of three replicas, one is down, and the others read 12:00 and 13:00. Either may be the one wrong clock, and the leader hears the same in both cases. If it
takes 13:00 and is wrong, the ledger's time leaps for good, and holds expire early. If it takes 12:00 and is wrong, times lag and new ids are refused until the third returns or the clock is set. It takes the harm that ends.

**Tests.** `rules::clocks` tries every minority, and `stories/clocks.rs` a change of leader. `field/reads/test_times.py` shows the limit.
