# What the way back left behind

**Found by** two models, one testing recoveries and one the operator's tools. In each case the operators had gone back to an earlier
certificate. The tests are in `field/test_abandoned_identities.py`.

| how it showed | cause | fix |
| --- | --- | --- |
| The abandoned identity's replicas returned, read the archive, reopened and settled payments | the notice ended only the identity recovered and those named with `--supersede` | it ends each successor that the loss passes over, and all that the operator's folder shows after one. The dry run names them, and a plan supersedes them, so that its approvals reach them |
| Behind two recoveries, once the ledger had outgrown the old branch, drills and the archive alone called the newest certificate stale | links were collected only from the highest sealed segment, so the old branch no longer led back to where it parted | they are collected from the later identity too |
| With the abandoned certificate, a recovery dropped 3,000 later payments, and dated its loss 600 seqnos after the branches part | only successors and later epochs were looked for | the branch of the folder's own certificate counts as a successor. So does any identity in the archive that is no ancestor and has later transactions: it is a fork, with a warning |
| The way back kept only what the first identity had sent as runs, once nothing at all, though the archive had its sealed segments. A test of the fixes above failed now and then | only the last segment of each branch was tried, and that was a successor's | from a later identity's segment the search steps back to where its parent ended |
| An operator's key of the abandoned identity was listed again, even after its revocation, and nothing said so | the minter took its own note for the later one by seqno, unless it was an ancestor's | only a note of the very identity counts, as it does for the command and the peers |

**What is left.** An identity that the operator's folder does not show, and no disk has recorded, is ended only by `--supersede`. A branch is seen
in the archive only by the runs on the pages that a search lists anyway. A revocation under an abandoned identity is lost with it.

**Cost.** A plan that passes over a successor now supersedes it unasked, and says so. A search without enough disks reads one run of each other identity that it lists,
but for the parent's and the first.
