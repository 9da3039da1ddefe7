# Rejected rows were said to have settled

Found by a model, testing the clients.

**How it showed.** A weekly file was run with `--again`, and rejected for want of funds. The saved rows were then refused as `already_sent`, with last week's
results, and the advised `--sequence` exited 0. Nobody was paid.

**Cause.** Any earlier run that had moved money made the file one that was sent, whatever had become of its rows since.

**Fix.** Once every row that such a run paid has been rejected in a later request on the shared channel, and none has settled since, the refusal says that. It lists no
results, leaves `--rejected` alone, and advises `--again`.

**Tried and undone.** Sending the rows without `--again`. A model that attacked this had a plain repeat of a paid file pay a second time, and its short number report a run of 0.3.0.

**Cost.** Those rows need `--again`.

**Tests.** `test_a_recurring_file_whose_rows_are_rejected`, `a_file_that_was_paid_is_not_called_settled_once_all_its_rows_have_since_been_rejected`.

## Equal rows

The same model had one of two equal rows settle, and paid the corrected file. The refusal named both lines as settled, and said to take them out, so one was never paid.
It now leaves as many unnamed as are due (`test_a_corrected_file_with_equal_rows_of_which_one_was_rejected`).
