# A recovery called running keepers gone

**Found by** a model, testing the operator's tools.

**How it showed.** Three keepers moved, and the operator's folder was put back from before. A recovery refused with `too_few_keepers`, and `--without-keepers` recorded a loss while all five ran.

**Cause.** A keeper was called only at its URL in `operator.toml`, whatever the nodes listed.

**Fix.** Before it concludes that too few keepers answer, a recovery by hand begins again with each other address that a source has shown for a silent one. The keeper's key proves it at any address. The file's address still comes first, since a machine may have moved during the outage.

**Cost.** One more look, only where the addresses differ and too few answer.

**Test.** `field/keepers/test_moved_keepers.py`.
