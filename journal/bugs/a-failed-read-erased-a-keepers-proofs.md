# One failed read erased a keeper's proofs

**Found by** a model, testing failed reads. Five keepers restarted beside rival blocks, and one got an I/O error as it opened `keeper-proofs`. None ever counted again, and a lossless recovery was refused.

**Cause.** Any error was taken for an absent file, and the next change wrote empty proofs over it.

**Fix.** A read of a note gives `Noted`: present, absent, damaged or unread. A keeper does not start on unread proofs, and raises an alarm for damaged ones.

**Cost.** Such a keeper has to be started again. **Test.** `field/keepers/test_keepers_notes.py`.
