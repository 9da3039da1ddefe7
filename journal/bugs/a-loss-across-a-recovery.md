# A good disk that returned after a recovery did not stop the service

**Found by** a model, reading the promises of 0.2.0 against the code.

**How it showed.** Machines were put back from images and recovered, with a link that said that nothing was lost. The replica that held
the lost payments came back. At most an alarm was raised, and payments went on. If the rolled-back disks had paid more than they lost
before the recovery, nothing was raised at all.

**Cause.** A loss under an ended identity was never a reason to stop, since a retired key can sign any log. And a replica that stayed
under the old certificate compared its log only with the link, which shows nothing if it ends later.

**Fix.** Such a loss now stops the service as one under the present identity does, if the witness is one of today's replicas, its disk
counted for the ended identity, and no link since records a loss from that seqno or an earlier one. A recovery with
`--accept-loss-after` records it, and the witness is then ignored. A replica that stays behind finds where the histories part by
asking the successor's replicas for their roots.

A model that attacked this had a replica return, after an accepted loss, with rot in the segment where that loss began. The comparison
took the segment's start for the parting, and so stopped a healthy service. It now takes the accepted seqno there. Another disk
lacked the segment where a hidden loss began, and named the end of that gap, so the recovery dated the loss too late. Such a finding is
now marked as not exact, and the service then names the start of the ended identity's epoch.

**Limits.** A spare's or a mirror's finding, and a copied disk's, stay alarms. So does that of a replica which is killed between its
first opening under the new certificate and the comparison. A thief of a replica's own key could feed false blocks to another that
sleeps through the recovery, which would then stop the service until the next; the retired service key alone cannot.

**Cost.** The service stays closed until the operators accept the loss.

**Tests.** `field/rollbacks/test_hidden_losses.py` and `stories/lost_payments.rs`.
