# Two sites were lost just as the first keepers were listed

**Found by** a model, testing keepers. The recovery said to bring back keepers that ran. With `--without-keepers` it left `sites_needed` at 1, and did not say so.

**Cause.** The replicas had logged the list, and no keeper had got it. The refusal had no words for that. The list sets `sites_needed` to 1,
and nothing raised it when keepers were left.

**Fix.** The refusal says what happened, and asks for no keeper that answers. Any recovery that leaves its keepers takes the default for its number of
sites, and warns if too few are left for that. The number from before the list is recorded nowhere.

**Cost.** None. **Test.** `field/keepers/test_disaster_at_the_first_list.py`, `test_last_resorts.py`.
