# A number that had been refused paid after all

Found by a model, testing the clients.

**How it showed.** A loss took two single payments of one lane. The second's `--sequence` was refused, and it was made anew, as advised. The first's then sent it.
Asking once more about the second paid it a second time.

**Cause.** A number beyond its lane's next was called dead, but came alive once those before it were taken.

**Fix.** A rerun first uses up the free numbers before its own, and then sends. So a number is refused only once another request holds it.

| tried on paper | why not |
| --- | --- |
| refuse until the earlier ones have been repeated | they may no longer be due, or their numbers be lost with the desk |
| only on the lanes of an earlier epoch | a rollback of every disk frees numbers within one epoch |

**Cost.** One rejected payment for each earlier number that was lost and not repeated first; their payments must be made anew. A number that a program chose is left
alone, since its channel may be a gateway's.

**Test.** `test_lost_payments_that_are_asked_for_newest_first_and_then_again`.
