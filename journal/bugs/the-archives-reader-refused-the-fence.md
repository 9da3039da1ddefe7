# Going back behind a recovery called a sound archive unread

**Found by** a model, testing recoveries. The dry run passed. The run fenced, refused with `archive_unread`, and advised `--without-archive`.

**Cause.** A spare that had left the identity answered the look, and was chosen to read the archive. It refused the fence, so its reading did not count. Each new attempt chose it again, since it had read the archive before.

**Fix.** A machine that has refused the fence is no reader, so another one reads.

**Cost.** In that case the archive is read behind the fence. **Test.** `field/recovery/test_archive_readers.py`.
