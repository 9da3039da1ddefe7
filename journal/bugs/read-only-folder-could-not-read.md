# A read-only folder could not read a rejection

**Found by** a model, testing the fixes to the clients. `kedge transactions` and Python's `transactions()` failed if a page had a rejection. Release 0.6.0 reads it.

**Cause.** Each read must note the failures that it shows.

**Fix.** A read goes on without its notes if no file may be made in the folder, which then sends no payment either. A full disk still withholds the failure, and so does any write.

**Cost.** What such a reader has seen is kept from a loss only by the payer's own notes.

**Test.** `field/losses/test_shared_notes.py`.
