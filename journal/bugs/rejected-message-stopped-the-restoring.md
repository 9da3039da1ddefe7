# One rejected message makes `follow --accept` fail for good

**Found by** a model, testing the clients. The command failed with "amount must be from 1", and transfers that had been rejected then settled.

**Cause.** A stand-in drops its payment's attachment, and the amount 0 needs one. All stand-ins went in one request, and its refusal ended the work.

**Fix.** Such a stand-in has an empty attachment. It is made when it is sent, so the notes of 0.6.0 work too. In Rust, a stand-in that is still malformed gives way to a cancellation, and a refusal is reported only after the other notes are put back.

**Test.** `field/losses/test_noted_failures.py`.
