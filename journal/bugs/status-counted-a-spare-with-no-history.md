# The status counted on a spare that had no history

**Found by** a model, testing the operator's tools.

**How it showed.** It called a refilling spare warm, and said that nothing would be lost with the other site. Afterwards none of the old payments could be read.

**Cause.** A node counted as soon as it could confirm a commit.

**Fix.** A spare is warm only with its history. A loss of sites is `may_lose` unless some replica, spare or keeper outside them has the history. Where a part is lost for good, all that there is will do.

**Cost.** An archive does not count, since the status cannot tell where it stands.

**Test.** `field/membership/test_status_claims.py`.
