# Flooded keepers held a block unchecked, and a payment stood twice

**Found by** a model, testing orders and keys.

An intruder queued look-ups on each keeper, and sent a bank's order again. The keeper's own look-up waited behind his and timed out, so it held the block unchecked. Once a majority had, the payment stood twice.

**Cause.** A keeper whose look-up failed went on without one. That was sound only while most keepers could look ids up, and the intruder could take that away.

**Fix.** [A failed look-up is no verdict](../decisions/a-failed-look-up-is-no-verdict.md), which also gives the costs. Other nodes' questions now have places of their own.

**Tests.** `test_blind_keepers.py`, `stories/false_leader/blindness.rs`, and the model's `no_resend_stands_though_most_keepers_cannot_look_ids_up`.
