# A mistyped number paid again

Found by a model, testing the clients.

**How it showed.** A single payment was repeated with one digit of its `--sequence` wrong, and was made a second time, with exit 0.

**Cause.** Any 16 digits named a lane and a sequence. An unused lane takes request 1, and a used one takes the next.

**Fix.** A lane's number has two check digits, modulo 97. A long number that fails is refused in words of its own, since those
of `sequence_conflict` advise paying anew.

A model, attacking this, repeated a number with another desk's `--channel`. It was the next there, and paid again; on an unused channel the refusal advised paying
anew. So a named channel's number has three check digits, modulo 997, which cover the channel's name too.

**Cost.** A lane holds 100,000 payments, not ten million; then the desk takes another. One wrong channel in 997 passes the check, and one identity in 9,000
is taken for another: 15 digits hold no more, and longer numbers are rounded by some JSON parsers.

**Tests.** `test_a_single_payment_with_a_mistyped_number`, `test_a_single_payment_repeated_on_another_channel`.
