# A row was saved as due although its retry had settled

**Found by** a model, testing ids, holds and the gateway. Under 0.4.0 a row was rejected and then paid. With the retry's segment unread, `--rejected` saved it, and that file paid again.

**Cause.** Rejected rows were saved whatever had become of the search.

**Fix.** A row with no id or batch is saved only after a search that was whole and clear. Unread history now counts for rejected rows as for unsent ones.

**Cost.** Such a file gets `history_unread` in more cases.

**Test.** `field/paying/test_saved_files.py`.
