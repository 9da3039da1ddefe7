# Errors whose advice paid twice

Found by a model, testing the clients.

Two of three replicas paused for longer than a client's patience. `Batcher::pay` said "the outcome is unknown, so send
the same request again". The caller did, and the payee got 200 for a payment of 100.

The batcher forgot the request in doubt and reopened its channel. The caller's only way to send again was `pay`, which
gave the payment a new number.

A request in doubt now keeps its channel, and is sent again before anything else on it. Its callers get `Error::Pending`,
whose `resolve` gives the result. A payment that waits behind it is told that nothing was applied, which is true of that one.

We read every other error that a payment can get, and changed these:

| error | what was wrong | now |
| --- | --- | --- |
| Rust's `Unresolved` | "resolve it first" led to `resolve`, and then to `pay` for the same payments | it says not to pay them too |
| a 401 or 403 from `Channel::resolve` | it read as a definite no, though the first attempt may have paid | `OutcomeUnknown` |
| Python's `pay`, for payments with no id | the message said to send it again, which gave them new ids | it says to send the error's `payments` |
| `kedge pay --atomic`, for a group of which a row was sent before | it advised new ids unless that row had settled, and so held a held row twice | it says to take out a row that is held too |
| a 408, in both clients | it was final, though the API says to send the request again | it is sent again |

Two ways were not taken. Matching a repeated `pay` to the kept request would merge two payments that happen to be equal.
Giving every batched payment an id would fail against replicas that still run 0.4.0.

**Cost.** `Error` has two more variants. Each batch takes one uncontended lock.

**Tests.** `field/paying/test_advice.py` and `test_refused_files.py`, `crates/client/tests/calls/advice.rs`, `python/tests/test_ids.py` and `python/tests/test_retry_rules.py`.
