# Next month's transfer was told ACSC, and was not paid

**Found by** a model, testing against public samples. A standing order had one `TxId` and no UETR, and its date was in the group's header. January's and February's both got ACSC, and one was paid.

**Cause.** A repeat was compared without what its header says for it.

**Fix.** The date counts wherever it stands. With another date the transfer gets no status, since a true repeat may be dated anew. With neither a UETR nor a date, the day of `CreDtTm` counts. A pacs.028 that gives another date gets no status either.

**Test.** `test_a_later_dates_transfer_is_not_told_that_it_has_settled`.
