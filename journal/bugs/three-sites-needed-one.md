# With three sites, a payment could be in only one

**Found by** a model, reading the limits that the manual admits.

**Cause.** `sites_needed` was 1 by default with fewer than four sites. A site with a majority of the replicas then acknowledged alone, and its loss took those payments.

**Fix.** The default is 2 with three sites, so any one may fail and none has the only copy.

**What is left.** With two sites, a payment either waits for both or can be in one alone. The default there stays 1, and `kedge status` says what a loss would cost.

**Cost.** The round trip to the second site. **Test.** `test_three_sites_keep_each_payment_in_two_by_default`.
