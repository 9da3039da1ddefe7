# A reopen asks a keeper about ids

## The problem

A leader on an empty machine refused every random id until it had all filters: by calculation 18 GB, or 144 s at 125 MB/s, for ten billion ids.

## The choices

| question | chosen | passed over |
| --- | --- | --- |
| Whom to ask? | One keeper, and all once it fails or takes 250 ms. | A majority: three times the work, and with two keepers down one that has just restarted would stop payments. The keepers check each block's ids anyway. |
| What does it give? | Seqnos. The asker verifies the transactions. | Leaves, which would be answered unverified. |
| How is a keeper that lags known? | Its log must have the asker's last cut, by root, and its search must reach the newest list that the asker lacks. | Searching up to that cut: after each seal, every look-up would wait for the keeper's. |
| What about forgotten ids? | The keeper gives the newest forgotten date. A node with a gap does not know it, and would pay an old UUIDv7 again. | |
| And if no keeper answers? | The node's own search runs beside the question, after 250 ms. | One after the other: beside keepers of 0.5.0, a dark one would add 2 s to each request. |
| Staging the filters in the dry run | | It still grows with the ledger. |

The tests hold back every run of the replicas for good, and ids still pay once. A reopen with ten times the ids has not been timed.
