# A recovery believed the service key about which branch was released

**Found by** a model, searching break-ins.

An intruder gave two keepers that lagged a rival block, and signed that it was released. With two other keepers down, the recovery dropped the last acknowledged payments and said that nothing was lost.
The same intruder could have keepers sign two successors, by recording both under one ballot.

**Fix.** [Keepers witness releases themselves, and accept one successor under a ballot](../decisions/witnesses-and-acceptances.md).

**Test.** `a_rival_that_he_calls_released_drops_no_payment_of_the_last_round_trip` in the simulation, and `e2e/scenarios/doctored/keepers/unattended.rs`.
