# Keepers that had lost payments passed for sound

**Found by** a model, testing keepers. Each time a recovery said that nothing was lost, and acknowledged payments were gone.

| what happened | cause | fix |
| --- | --- | --- |
| Two keepers went down with only the opening. Two of the other three were later installed afresh, copied that opening, and founded the ledger again. | A keeper took itself for a founder by its own log, which it had just copied. | A new disk greets in round 0, which overwrites no start. If another keeper knows a start of it, it is emptied. Whoever once counted is known to a majority of the others. |
| Two keepers could not write beside their keys, and their data directories were put back. | A first pledge that could not be written was only logged. | Such a keeper does not start. |
| Two machines were set up again, with backups of their data directories. | A whole disk with no pledge was believed. | It wakes as an emptied one. |

**Not done.** Letting no founder wake once any keeper is whole: founders wake at different moments, so the first would lock the others out.
Releasing nothing until every founder holds a payment: one dead keeper would then close a new service.

**Tests.** `field/keepers/test_new_disks.py`, and the model, which finds the first without its fix.

## Two faults among three

Of three keepers, A is emptied and B is put back from an image of its whole machine. The replicas are lost too. A recovery then says that nothing is lost, although a payment p is.
Three keepers promise to survive one fault, so this is outside the promises. No rule mends it and keeps those.

| | p | A | B | C |
| --- | --- | --- | --- | --- |
| two faults | acknowledged, by A and B | emptied; its pledge shows p | an image from just before p, started | lags, and lacks p |
| one fault | on A alone, and never acknowledged | the same | never got p, and restarted after a power cut | the same |

1. In the first row no copy of p is left, so nothing can keep it.
2. Every disk and every answer is the same in both rows. B's image is the very disk that B has in the second, pledge included. So any rule decides alike.
3. In the second row the promise is a lossless recovery with nobody's attestation. A rule that refused the first would break it, whenever the emptied keeper happened to be the quickest.

| tried on paper | why not |
| --- | --- |
| A stays asleep until it holds its pledge again, and a leader feeds keepers that all answer but do not count | It changes nothing while the replicas live, since they bring p back anyway. Without them it is the refusal of point 3. |
| B learns of its rollback from its start number | Only if it restarted between the image and the fault. C need not have heard from it since the image. |
| A pledges only what it knows to be released | It learns that after the bank does, so the last payments stay as they are. |

The loss does not go unseen by a bank that was told of p: its checkpoint halts it. Five keepers survive both faults. The model shows the limit, in `three_keepers_survive_one_fault_and_not_two`.
