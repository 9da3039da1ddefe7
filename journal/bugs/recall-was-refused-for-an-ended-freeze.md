# A recall was refused for a freeze that had ended

**Found by** a model, testing against public samples. A camt.056 met a frozen account. It got AC06 for ever after.

**Cause.** Its id is its hash, and the rejection used that up.

**Fix.** After a rejection the same message goes on to the next of a chain of ids. It stops at the first that has settled, so it is delivered once.

**Test.** `test_a_recall_that_met_a_freeze_is_delivered_once_after_it`.
