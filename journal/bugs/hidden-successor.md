# A locked bucket's successor stayed hidden from an outdated certificate

**Found by** a model, testing the operator's tools.

**How it showed.** Every object was deleted or overwritten, and the operator's folder was one recovery old. After `kedge archive restore`, the service reopened
with 1,500 of 3,500 payments, and no `stale_identity`.

**Cause.** A later identity's versions never counted as sound, since operators may have moved those away on purpose.

**Fix.** `kedge archive restore` puts them back too. A search that finds only those hidden warns. It cannot refuse, since moving a stranger's files away looks the same.

**Test.** `test_an_outdated_certificate_brings_back_its_successor_too`. None shows the warning.
