# A change of keepers made every earlier backup unusable

**Found by** a model, testing the operator's tools. A service with no archive was backed up, and `kedge apply` replaced a keeper. Every machine was then lost. The last resort asked for the opening or the earlier certificate, and the operator's folder had neither.

**Cause.** A change of keepers is a recovery, which `apply` followed as any client does: it overwrote `service.pem`. After an unattended recovery, every command did.

**Fix.** In the operator's folder, the client keeps each step's earlier certificate and its link, as a recovery by hand does. It replaces no certificate that it could not keep. `apply`, `keeper` and `status` then keep the opening too, unless the archive has it.

**Cost.** The one of those commands that follows copies up to 48 MiB from a replica.

**Test.** `field/unattended/test_what_is_left.py`.
