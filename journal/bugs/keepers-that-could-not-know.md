# Keepers that had lost payments passed for sound

**Found by** a model, testing keepers. Each time a recovery said that nothing was lost, and acknowledged payments were gone.

| what happened | cause | fix |
| --- | --- | --- |
| Two keepers went down with only the opening. Two of the other three were later installed afresh, copied that opening, and founded the ledger again. | A keeper took itself for a founder by its own log, which it had just copied. | A new disk greets in round 0, which overwrites no start. If another keeper knows a start of it, it is emptied. Whoever once counted is known to a majority of the others. |
| Two keepers could not write beside their keys, and their data directories were put back. | A first pledge that could not be written was only logged. | Such a keeper does not start. |
| Two machines were set up again, with backups of their data directories. | A whole disk with no pledge was believed. | It wakes as an emptied one. |

**Not done.** Letting no founder wake once any keeper is whole: founders wake at different moments, so the first would lock the others out.
Releasing nothing until every founder holds a payment: one dead keeper would then close a new service.

**What is left.** Of three keepers, one is emptied and a second is put back from an image of its whole machine. The first one's pledge then
shows more than anyone holds. But so it does if that keeper alone had a last block that was never released, which three must survive. The manual states the limit.

**Tests.** `field/keepers/test_new_disks.py`, and the model, which finds the first without its fix.
