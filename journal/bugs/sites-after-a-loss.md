# A recovery with a loss guessed a machine's site

**Found by** a model, attacking the fix for an old copy of `office/`. With a copy from before `policy --site`, a recovery that accepted a loss
put the replica back in its old site, so that one real site counted as two. A spare kept the ledger's site, even if its move was in the lost part.

**Cause.** After a loss nothing shows whether the file or the ledger is the older. Each choice had been tried, and each is wrong in one of the two cases.

**Fix.** Where they disagree on a node that stays listed, the dry run and the run refuse before the fence. `--site NODE=SITE` settles it, for a spare too, and is
part of the plan. Afterwards `operator.toml` gets the sites that the recovery recorded.

**What is left.** If both have missed the same move, nothing shows it. A site is only the operator's word: no node is configured with one, or can measure it. Take two runs that differ only in a `policy --site` which lies in the lost part, given from a folder that was lost too. If the machines that had it are gone, the recovery reads the same bytes in both, and so places the node alike. Machines that lost only their data directories could note the sites beside their keys, as they do the operators; we did not build that. The node that moved must have survived to be placed at all, so this is no proof, and it stays a known issue: `test_a_move_that_the_backup_and_the_office_have_both_missed_is_not_undone`.

**Cost.** One more dry run, where they disagree.

**Test.** `test_a_loss_puts_no_node_back_in_a_site_that_it_has_left`. It replaces one that wanted the file's site to be taken unasked.
