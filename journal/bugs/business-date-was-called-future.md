# A transfer for the open business date was rejected as early

**Found by** a model, testing time zones. Dates ended at 17:00 in Tokyo. At 17:30 a transfer for the new date got DT01.

**Cause.** Only the gateway's clock said whether a date had come.

**Fix.** If a date has begun in no time zone, the gateway and `kedge pay` ask for the ledger's date before they refuse it.

**Test.** `test_a_transfer_for_the_open_business_date_is_not_early`.
