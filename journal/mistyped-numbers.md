# A mistyped number paid again

Found by a model, testing the clients.

**How it showed.** A single payment was repeated with one digit of its `--sequence` wrong, and was made a second time, with exit 0.

**Cause.** Any 16 digits named a lane and a sequence. An unused lane takes request 1, and a used one takes the next.

**Fix.** A lane's number, and a named channel's, has two check digits, modulo 97. A long number that fails is refused in words of its own, since those
of `sequence_conflict` advise paying anew.

**Cost.** A lane holds 100,000 payments, not ten million; then the desk takes another.

**Test.** `test_a_single_payment_with_a_mistyped_number`.
