# Readers missed a loss, or were told of one that was not theirs

Found by models testing reads, the clients, and a record of requests under faults.

| how it showed | cause | fix |
| --- | --- | --- |
| An auditor's long poll had no `losses` | the wait turned `from` into a cursor, which names none | the first read's losses are kept for the reply |
| Both clients read across `losses` in silence | they dropped the field | they raise `history_lost`, unless the reader has `reconciled` that epoch |
| A false `history_lost` after a second page | only pages asked for by `from` were noted as places | all are |
| A cursor in a tail that was kept got `history_lost` | a loss is recorded after the last seqno known to be committed, and a cursor had only a seqno | it has the root too, and goes on if the ledger holds that |
| `kedge receipt` replaced a lost payment's receipt | seqnos are used again | the old file is renamed |
| A kept payment's receipt stopped verifying | its signed tree reached beyond the loss | the chain proves the leaf; only a snapshot's receipt is still bound by its size |
| A long reference could not be searched for; one that is not UTF-8 found another | a limit of 2 KiB before escaping; bytes were replaced | 6 KiB; a 400 |
| A repeated acknowledgement had no checkpoint | it came only from the write | it comes from the read before |

A warning in place of the error was considered, but a reader that ignores it keeps payments that do not exist.

**Cost.** Cursors are 64 characters longer; the root comes last, where release 0.3.0 passes over it. A page that
ends before the ledger does costs one more inclusion proof. An auditor's program that starts beyond an old loss
must say so. The golden verdict `past-its-reign` is now `ok`.

**Tests.** `field/reads/test_readers.py`.
