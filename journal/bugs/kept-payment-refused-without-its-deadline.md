# A kept payment is refused when it is sent again as the manual says

**Found by** a model, testing the libraries. After a loss the manual says to leave out a deadline that has passed. A payment that the loss had kept then got `id_conflict`.

**Cause.** The service compares the deadline too, and a bank cannot know which payments were kept.

**Fix.** After an `id_conflict` the clients look the id up. If the payment lacks only its deadline, they give its first result.

**Cost.** One look-up for each request with a conflict.

**Test.** `field/losses/test_noted_failures.py`.
