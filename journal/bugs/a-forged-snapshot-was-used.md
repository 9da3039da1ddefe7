# A snapshot that only the service key had signed was used

**Found by** a model, testing the keepers' guard.

An intruder closed a segment, recorded no evidence for it, and signed a receipt for a state with 1,000,000 more on one account. Keepers with no snapshot loaded it from his replica or the archive, and the recovery opened on it.
Clean machines, drills, audits with `--since` and mirrors took it too.

**Cause.** A receipt of the anchor's was believed by itself, and so was any evidence in a tail that the anchor had signed. A sidecar could also end with a link that he had signed, for a parent of his own.

**Fix.** A state rests only on [evidence that counts](../decisions/which-evidence-counts.md). A sidecar must end with the log's own link. A mirror answers reads only once its feed has borne its snapshot out, and a replica offers it only receipts from its own history.

**Cost.** A snapshot of the current epoch takes about three more small reads, and the keepers' signatures are checked once. A log that ends just before its last cut's evidence is restored from the snapshot before, and one segment is executed.
A drill no longer crosses a gap by a snapshot whose evidence is lost. The last resort still does.

**Tests.** `field/keepers/test_forged_snapshots.py`, and the mirrors' `a_snapshot_for_which_only_the_service_key_speaks_answers_no_read`.
