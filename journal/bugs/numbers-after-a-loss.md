# A lost payment's number went to a new one

Found by a model, attacking the fixes to `kedge pay`.

**How it showed.** A payment on a named channel was lost in a recovery. An equal one was then given its number. The first, run again with
`--sequence`, said `settled` of the second.

**Cause.** A loss takes a channel back, and the number said nothing of the history in which it was given out.

**Fix.** The printed number also holds four digits of the service's identity. Under each identity the first command on a channel uses up a number
with a rejected payment, which can now be searched for. A rerun under a later identity is refused if a lower number has been used up since its own ended.
Otherwise no other command can hold it, and it reports or sends as before.

A model that attacked this had two losses each take a request 4, and ran both again. So a rerun is also refused if its own identity's note was lost
(`test_two_losses_that_each_take_the_same_request_of_a_named_channel`).

Lanes had the same fault once a bank had 256 and used them again. Each epoch now has lanes of its own, sixteen epochs in turn.

| tried on paper | why not |
| --- | --- |
| refuse every number from before a loss, unless its payment was kept | a running command follows the loss and sends it again; its rerun would be told to pay anew |
| mark only the numbers that follow a loss | a plain number could then not be told from one that a program chose |

**Cost.** On a named channel, `sequence` in the output is no longer the ledger's, which is its last eight digits. A rerun makes one more call, and after a recovery
a search. A recovery costs a bank a lane for each desk. A number that a program chooses, or that 0.3.0 printed, is not checked.

**Tests.** `test_an_equal_payment_on_a_named_channel_after_an_accepted_loss`, `test_numbers_on_a_named_channel_across_two_losses`,
`test_a_lane_is_not_used_again_after_an_accepted_loss`, and a round of `field/paying/test_paying_storm.py`. That round showed a race in the test itself: a command
that was killed after it had printed its result was not run again after the loss.

**Since then** single payments [all go on lanes](mistyped-numbers.md), so the digits for the identity and their search are gone. The same tests now require that every lost payment's number sends it.
