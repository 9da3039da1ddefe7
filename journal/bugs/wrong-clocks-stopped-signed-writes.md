# Wrong clocks stopped every signed write, and the status said that it took payments

**Found by** a model, using the product by its manual.

**How it showed.** Most replicas were twelve minutes slow, or most keepers twenty-five, or all had once been far ahead. Every signed write got `order_untimely`. `kedge status` exited 0, and slow replicas raised no alarm.
Release 0.5.0 had paid on, and the promise had been weakened to fit.

**Cause.** An order is judged by the ledger's time, and clients dated it by their own clocks.

**Fix.** After that refusal, both clients ask the keepers for the ledger's time, and sign by it. A leader that refuses an order as expired first has the keepers hold a block of about that time. A ledger that
is ahead now always runs at half speed, so an order that is dated by it dies within the hour. Slow replicas raise an alarm. The status compares the ledger's time with its own clock.
[The decision](../decisions/signing-by-the-ledgers-time.md) says why this pays nothing twice.

**Still open.** Where ids are forgotten, a payment or cancellation whose id is no UUIDv7 is still refused. The status then says that the service refuses signed payments, and exits 1.

**Cost.** While the time is wrong, a client has one refusal and one question to the keepers every five minutes. A ledger that is ahead takes twice as long to fall back into step, and its dates go on meanwhile.
A status gains `ledger_time`.

**Tests.** `field/keys/test_wrong_clocks.py`, `stories/wrong_clocks.rs` in the simulation, the model in `crates/wire/src/dating/`, and `python/tests/test_dating.py`.
