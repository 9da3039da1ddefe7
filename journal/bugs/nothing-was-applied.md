# "Nothing was applied", after it was

Found by models testing the clients, the core, and reading the code.

**How it showed.** `Channel::resolve`, the Python recipe after a crash, a long `change-accounts`, and
`kedge policy --sites-needed` at a leader short of sites all said `unavailable` of requests that were in the ledger.
An interrupt late in Python's `pay` made the repeat pay twice. The Rust client took a 500 for a definite no, and
never checked whose reply it had.

**Cause.** Each call began with no doubt, though an earlier call or run may have sent the same request. The
single attempt at a leader turned 2 s of silence into "not sent". Python ended the doubt before it built the outcomes.

**Fix.** A request under a number that the caller chose is in doubt until it is answered (`Error::in_doubt`).
`Client::pay_new` is for one that nobody has sent. A command that has made one change never says `unavailable`.
The single attempt has the caller's patience. Python's last statement ends the doubt. A batcher reads a channel's
number again after an error; resending instead could pay long after its callers had looked and paid again.

**Cost.** The first request of `channel(name, sequence=N)` gives `OutcomeUnknown` where it gave `Unavailable`.

**Tests.** `crates/client/tests/calls/retries.rs`, `python/tests/test_retry_rules.py`, `field/following/test_client_doubts.py`.
