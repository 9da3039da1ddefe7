# One gateway, or one failed look, could say that a file was not there

**Found by** a model, testing Kedge against the outside world.

**How it showed.** Every disk was lost, and a recovery dropped 400 archived payments. It took one of two S3 gateways that lagged, or one
503 beside the other's 404, or a file in a folder whose `stat` failed. In the same ways, lost replicas missed the notice of a recovery,
or the new replicas' addresses, and took payments again.

**Cause.** A listing came from one gateway unless it was empty. A second opinion was asked once, and its failure taken for agreement.
A folder's listing left out what it could not look at. So no caller could know.

**Fix.** A listing joins those of all gateways, and each is tried again before a 404 counts. One that stays unheard is noted. A search,
a drill and a look for a notice each have their own note (`Archive::for_verdict`), and then call the archive unread. A folder's listing
leaves a name out only if it surely leads to no file.

**Rejected.** Failing every listing while one gateway is down would stop the uploads that the other still takes, and
`--without-archive` would drop all that the other holds.

**Cost.** Each listing goes to every gateway. Without keepers, a total restart or a lossy recovery waits until a dead gateway is back, or
is taken out of `AWS_ENDPOINT`. Gateways that all lag still cannot be told from an archive that ends there.

**Tests.** `field/recovery/test_unread_archives.py` and `field/rollbacks/test_notices_behind_gateways.py`.
