# After a loss, a retry went under another id

**Found by** a model, testing ids, holds and the gateway. `X~retry1` was sent as `X`, so its decider's confirmation and its return found nothing. And a corrected row was called settled when the mistaken amount had been paid.

**Cause.** A row took the first id that the ledger lacked, and an earlier try's result was reported without comparing values.

**Fix.** Each missing try is first used up by a payment whose `not_after` has passed. An earlier try that is held, or settled with other values, fails the command. After a loss the newest file of rejected rows is paid first. In the other order `X` itself may settle, and a return must then name `X`.

**Cost.** One request and one rejected payment for each missing try. Through the API, such an id then gets `id_conflict`.

**Test.** `field/paying/test_lost_retries.py`.
