# Superseding a successor that no source showed lost nothing, by the record

**Found by** a model, testing the clients.

**How it showed.** A successor took payments, and was lost with its operator's folder. The first replicas were recovered with
`--supersede`. The link said `quorum`, so no reader was told of the loss. With fewer disks, the loss was dated too late.

**Cause.** `--supersede` acted only on successors that some source showed.

**Fix.** A name that nothing shows counts as a successor that paid, and left where this identity began. The flag also takes a plan's
hash, which looks the same. So the operator's folder now lists the plans made there, in `service.plans.json`.

**What remains.** A plan that was made here, and carried out from another folder, still passes for one that never ran. Name its successor.

**Cost.** To supersede a plan that was made from another folder, or by 0.4.0, records a possible loss.

**Test.** `field/recovery/test_what_was_not_seen.py`.
