# A good disk that had lost its seat found nothing lost

**Found by** a model, testing the core.

**How it showed.** Four of five machines and the spare were put back from images, paid on, and were recovered. The spare took the seat
of the fifth, which was down. That one returned with 90 acknowledged payments that the ledger lacked. It raised no alarm, and
`kedge lost` listed nothing and exited 0.

**Cause.** Only a listed node may ask for a checkpoint. One that was left out compared its log with the link alone, and took all up to
the link's end for kept.

**Fix.** A key in a roster of the lineage may ask whether the history holds a checkpoint that it names. The answer is yes or no, so a
removed replica learns nothing of the ledger since. It compares in that way under the old certificate and under the new.

The alarm was at first only in that machine's own log, where no operator looks. It now tells the serving replicas, which raise it too,
once for each key. Sending that as a call between replicas failed, since an unlisted key's connection is turned away. It is an inquiry.

**Why it cannot stop the service.** Kedge promises to survive the theft of a retired key. A thief of the dropped machine has that key, its
own and its log, so he can write any continuation that the honest disk could hold. The replicas see the same bytes either way. If those
stopped payments, he could stop them again after every recovery. Keepers prevent the loss itself.

**What remains.** A spare that was dropped is in no roster, and still goes by the link.

**Cost.** One more kind of inquiry, on which release 0.3.0 hangs up; the asker then tries again every ten seconds.

**Test.** `test_a_good_disk_whose_seat_went_to_a_spare_finds_the_loss`, in `field/rollbacks/test_hidden_losses.py`.
