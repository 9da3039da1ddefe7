# A folder showed no rollback of the payments that it had missed

**Found by** a model, testing the clients. A clerk who could not write the folder was told `settled`. Every disk was rolled back, and he paid on.

**Cause.** A checkpoint that could not be stored was only warned of.

**Fix.** A client sends no payment or decision while its newest checkpoint is not in the files, and withholds such a reply until it is. A file that another user made is first replaced by a copy. Reads, cancels and stops work. We did not fall back on a temporary or home folder, since a container loses both at a restart.

**What no fix can do.** Take images of the service and of the bank's folder, pay, and put both back. Every byte is then as if the payment had never been made, and in that case the client must go on. So it cannot halt in this one. Keepers prevent the rollback, and a recorded loss halts even a restored folder.

**Cost.** A program on a read-only folder needs `--state`, and one whose disk fails stops paying.

**Tests.** `field/following/test_unseen_losses.py`, where the restored folder is expected to fail.
