# A report that rejected its group settled the hold

**Found by** a model, testing the clients. A pacs.002 had two `OrgnlGrpInfAndSts`, both RJCT, and a transaction that said ACCP. The hold settled.

**Cause.** The group was sought as an element that occurs once, and the failure was read as "not rejected".

**Fix.** `reports.rs` matches each transaction to its group by `OrgnlMsgId`. If that is unclear, it is decided only as every group would have it. A group's status and reason no longer stand for another message's transaction.

**Test.** `test_each_transaction_of_a_report_goes_by_its_own_group`.
