# What the way back left behind

**Found by** two models, one testing recoveries and one the operator's tools. In each case the operators had gone back to an earlier
certificate. The tests are in `field/rollbacks/test_abandoned_identities.py`.

| how it showed | cause | fix |
| --- | --- | --- |
| The abandoned identity's replicas returned, read the archive, reopened and settled payments | the notice ended only the identity recovered and those named with `--supersede` | it ends each successor that the loss passes over, and all that the operator's folder shows after one. The dry run names them, and a plan supersedes them, so that its approvals reach them |
| Behind two recoveries, once the ledger had outgrown the old branch, drills and the archive alone called the newest certificate stale | links were collected only from the highest sealed segment, so the old branch no longer led back to where it parted | they are collected from the later identity too |
| With the abandoned certificate, a recovery dropped 3,000 later payments, and dated its loss 600 seqnos after the branches part | only successors and later epochs were looked for | the branch of the folder's own certificate counts as a successor. So does any identity in the archive that is no ancestor and has later transactions: it is a fork, with a warning |
| The way back kept only what the first identity had sent as runs, once nothing at all, though the archive had its sealed segments. A test of the fixes above failed now and then | only the last segment of each branch was tried, and that was a successor's | from a later identity's segment the search steps back to where its parent ended |
| An operator's key of the abandoned identity was listed again, even after its revocation, and nothing said so | the minter took its own note for the later one by seqno, unless it was an ancestor's | another identity's note counts only on the way back: if the minter's own certificate is of a later epoch than the one recovered |
| The way back let in an operator's key that every replica knew to be revoked. A third model found it, attacking the fix above | that fix first took only a note of the very identity, and so none from a successor | the same |
| A way back was killed once it had published, and the replicas that it took for lost returned and paid. Their recovery was refused as stale, with advice that drops those payments. The third row's fix brought this | the folder cannot tell a published identity that opened by itself from one that never did | its own disks are asked, before and behind the fence. If enough count and none has had a leader, it is no successor, and a notice ends it. If too few answer, the refusal says to start them |
| The way back listed a revoked operator again if a clean machine minted, or if the replicas had been given the earlier certificate; and the plan showed other operators than the run. Known from reading, and then shown by a model | a note did not say which branch it was of, so only the minter's own counted, by the epoch of its certificate | a note lists the identities that had ended. It counts for those, at the minter, from a peer and in the dry run, and for no other branch |
| A note of the branch that was left had the highest seqno, and undid a revocation of the history that was kept, or of another branch. A model found it, attacking the fix above | seqnos do not order branches | where a note outranks the ledger, every key that any witness has seen revoked stays out, if enough operators remain |
| The way back listed an operator again whom the branch that was left had revoked, if that branch was the shorter. Known from reading, and then shown by a model | its note was passed over by its seqno, revocations and all | a witness says whether its note is a later identity's. Those revocations also count against the ledger, if enough operators remain |
| The same, if too few operators remained without that key, as after any rotation of the only one. The present key was refused. Known from reading, and then shown by a model | the shorter branch's note added no key | if too few remain, a later identity's note gives the operators and how many must approve |

The last four rows' tests are in `field/keys/test_operators_on_the_way_back.py`.

**What is left.** An identity that nothing shows [heeds its parent's notice](../decisions/what-a-notice-cannot-do.md#the-last-resort-from-an-old-office). A branch is seen
in the archive only by the runs on the pages that a search lists anyway. A note from release 0.3.0 lists no identities, and is still judged by the minter's certificate.
If abandoned branches have revoked each other's operators, so that no note has enough left, nothing orders them and the newest by seqno stands.

**Cost.** A plan that passes over a successor now supersedes it unasked, and says so. A search without enough disks reads one run of each other identity that it lists,
but for the parent's and the first. The note of the operators has grown a last field. A recovery beside an unfinished branch looks at every machine twice more.
