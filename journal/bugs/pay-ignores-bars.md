# `kedge pay` let a duplicate settle after a loss

**Found by** a model, testing the fixes to the clients. A UETR settled for 1.00, and the same UETR for 900.00 was turned away. After an accepted loss the 900.00 came first and settled, and the 1.00 was refused.

**Cause.** Only a gateway set and looked up [the id that bars a duplicate](duplicate-settled-after-a-loss.md). `kedge pay --agents` did neither, nor did a CSV row that got `id_conflict`.

**Fix.** `pay` notes a bar before it reports `id_conflict`. It looks up the bars of each row with a given id that the ledger lacks, and refuses a barred row and its group. A transfer has the gateway's bars, and a row one from its id and values.

A row that differs from the first only in its deadline, hold, attachment or group gets no bar, nor does a transfer under a new `MsgId`. It is the lost payment, which must still be able to settle.

A UUIDv7's bar is a UUIDv7 of the same time. Any other would need every old id to be readable, and so stop payments that the service still takes.

**A forgotten id.** A second tester found that the bar outlived an id that the service had forgotten, since an unused id was taken for a lost one. The bar's note now has the first payment's seqno. If the ledger still has that payment there, the id was forgotten and the bar is passed over (`field/ids/test_half_forgotten.py`). A note of 0.5.0 has no seqno, and nor does another folder, so those still refuse if the bar is set.

**Cost.** Two more reads before each 8,192 rows with given ids, on the command's path of payment. A bar is put back only from the folder that noted it, like any rejection.

**Test.** `field/gateway/test_duplicates.py` and `field/paying/test_duplicate_rows.py`.
