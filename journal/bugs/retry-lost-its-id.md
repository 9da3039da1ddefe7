# After a loss, a retry went under another id

**Found by** a model, testing ids, holds and the gateway. `X~retry1` was sent as `X`, so its decider's confirmation and its return found nothing. And a corrected row was called settled when the mistaken amount had been paid.

**Cause.** A row took the first id that the ledger lacked, and an earlier try's result was reported without comparing values.

**Fix.** Each missing try is first used up by a payment whose `not_after` has passed. An earlier try that is held, or settled with other values, fails the command.

If the first file was paid first, `X` itself still settled, and a return of `X~retry1` failed. Nothing in that file or the ledger says that `X` was ever rejected. So before it sends a retry, `pay` now notes the earlier tries [as a gateway does](rejection-lost-in-a-loss.md), and accepting a loss uses them up again. We did not have the ledger take one try's name for another's: through the API they can be two payments.

**Cost.** One request and one rejected payment for each missing try. Through the API, such an id then gets `id_conflict`. A request with retries takes a sync first.

**Test.** `field/paying/test_lost_retries.py`.
