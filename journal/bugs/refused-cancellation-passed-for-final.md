# A "final" cancellation is followed by its payment

**Found by** a model, testing the libraries with a fast clock. `cancel` returned `refused`, which its help called final. The payment then arrived and settled.

**Cause.** The service cannot cancel a UUIDv7 that is dated ahead or too old, and says so with a 200. Only `kedge payment` took that for an error.

**Fix.** Both clients raise `Refused`, and the gateway answers 409. Putting a rejection back fails too while its id is dated ahead.

**Test.** `test_a_cancellation_that_the_service_refuses_is_no_outcome` in `field/losses/test_noted_failures.py`.
