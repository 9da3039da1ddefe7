# The status overlooked the vote of a replica that was leaving

**Found by** a model, testing the operator's tools.

**How it showed.** During a replacement, `kedge status` said that nothing would be lost with a site that committed alone. That site was then lost, with 50 payments.

**Cause.** The forecast built its quorum from the voters that the directory still listed.

**Fix.** Every voter counts. The directory has forgotten a leaver's site, so it is taken to be lost with any.

**Cost.** While a replica is leaving, the forecast can say `may_lose` of a site that would cost nothing.

**Test.** `field/membership/test_status_claims.py`.
