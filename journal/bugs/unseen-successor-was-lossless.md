# Superseding a successor that no source showed lost nothing, by the record

**Found by** a model, testing the clients.

**How it showed.** A successor took payments, and was lost with its operator's folder. The first replicas were recovered with
`--supersede`. The link said `quorum`, so no reader was told of the loss. With fewer disks, the loss was dated too late.

**Cause.** `--supersede` acted only on successors that some source showed.

**Fix.** A name that nothing shows counts as a successor that paid, and left where this identity began. The flag also takes a plan's
hash, which looks the same. So the operator's folder now lists the plans made there, in `service.plans.json`.

A plan that was made here, and carried out from another folder, at first still passed for one that never ran. The folder now keeps each
whole plan. One with no loss needs most of the old disks, which would show it. One with a loss needs only its own machines, so it
counts as carried out unless enough of those answer. Its loss is dated as that plan dates it.

**Cost.** To supersede a plan that was made from another folder, or by 0.4.0, records a possible loss. So does one with a loss whose
machines are gone, even if it never ran.

**Test.** `field/recovery/test_what_was_not_seen.py`.
