# One fast keeper let the ledger's time leap a year

**Found by** two models, one testing the core and one the keepers' guard.

**How it showed.** One keeper of five and most replicas were a year ahead, and two keepers were down. The time leapt a year, and signed payments were refused for that year. An intruder
needed only the one keeper: it took his block, its log was then the furthest, and the recovery chose it.

**Cause.** A leader counted each unheard keeper as the latest that it had heard. And each keeper judged a time by its own clock alone, while fetches, starts and recoveries trusted whatever any keeper held.

**Fix.** No keeper takes a block from a leader unless a true majority of the keepers allow its time. Each learns the others' limits from the answers to its greetings, and runs them on by its
monotonic clock. So whatever one keeper holds was allowed by a majority, and the other paths are right to look at no clock. A leader too counts only keepers that it has heard.
[The decision](../decisions/keepers-agree-on-leaps.md) has the other ways.

**Cost.** A new call, so the peer version is 5. A fellow of release 0.6.0 is taken to agree, so the fix holds once the keepers are upgraded. A keeper that has started and heard no fellow follows the
leader only at the ledger's pace. It does not count then anyway.

**Tests.** `field/keepers/test_leaps.py`, and `stories/false_leader/times.rs` in the simulation.
