# A statement opened with an earlier balance

Found by a model, testing the clients.

**How it showed.** A bank whose clock was 2 s fast asked for a statement since now, while payments flowed. The command and the Python client gave an opening balance that
`kedge balance --at` contradicted, with no movements and no error.

**Cause.** The closing balance was read first. The opening one then waited for its time, came from a later seqno, and was replaced by the closing one, so that the statement added up.

**Fix.** Both clients read the opening balance first, and never replace it.

**Cost.** A replica of 0.3.0 answers at once for a time that is still to come. Such a statement then fails to add up if a payment comes between the two reads.

**Test.** `test_a_statement_that_begins_a_moment_ahead_opens_with_the_balance_of_that_time`.
