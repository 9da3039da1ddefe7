# A damaged pledge that was too long was never mended

**Found by** a model, following leads from the code.

The pledge is written over itself, so bytes beyond its frame stayed, and made it void at every start. With three such keepers, a power cut needed the last resort. No alarm had said so.

**Fix.** A file of another length is replaced whole, on replicas too. A keeper raises an alarm about a damaged pledge.

**Cost.** One `fstat` for each pledge.

**Test.** `test_a_pledge_that_is_too_long_raises_an_alarm_and_is_mended`.
