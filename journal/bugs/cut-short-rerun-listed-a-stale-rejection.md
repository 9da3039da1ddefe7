# A rerun that was cut short listed a rejection whose retry had settled

**Found by** a model, testing the clients.

**How it showed.** A row was rejected, and its retry settled. Its first file was run again, and the service died after the first request. The row was listed as rejected, so a clerk would pay it anew.

**Cause.** Retries are looked for after the last request, and a run that failed listed whatever results it had.

**Fix.** A result that a retry may have overtaken is listed only once that has been looked for. Otherwise the row's outcome is unknown.

**Cost.** None.

**Test.** `test_a_rerun_that_is_cut_short_lists_no_rejection_that_was_retried`.
