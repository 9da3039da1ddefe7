# Three wrong clocks of seven dated the ledger a year ahead

**Found by** a model, testing the core.

**How it showed.** One site's clocks were a year fast. At the next change of leader the ledger's time leapt, for good.

**Cause.** A new leader took the median of the first majority that it heard, and three of four or five are the middle.

**Fix.** A block's time is one that a majority of all the voters have reached, whatever the unheard ones read (`rules::clocks`). A
candidate forgets the readings of earlier terms.

**Cost.** With three of seven down, one slow clock cannot be told from three fast ones. It can then hold times back, though never
before the last block's, unless that shows it to be wrong.

**Tests.** `rules::clocks` tries every minority, and `stories/clocks.rs` a change of leader.
