# One bank's lists of channels held up the others' payments

**Found by** a model, testing under overload.

**How it showed.** A bank with 4,096 channels kept 8,000 requests for their list in flight. Another bank made 16 payments in 40 s.

**Cause.** Payments wait while the state is read. Reads of history and lists of accounts took turns, but other reads of the state did not, so a payment waited behind all of them.

**Fix.** Each listing whose length has no small bound takes a turn: channels, controls and the directory. Those turns are apart from the ones for history, since a client lists its channels before it pays.

**Cost.** A bank has two listings under way on a node, and an operator eight. One that waits 10 s for its turn gets a 503.

**Test.** `field/reads/test_long_listings.py`.

**It came back** when turns were moved behind the replica's catching up. A listing then never waited while it held its turn, so no turn was contended. With ten copies of the test
at once, the payment came after 9 to 3,733 listings, and with 0.5.0 after 1 to 9. The test alone mostly passed. The first guess, that the test's own thread was late, was wrong.
A read now yields once it has its turn, and the payment comes after 2 to 10.
