# Rejected rows were said to have settled

Found by a model, testing the clients.

**How it showed.** A weekly file was run with `--again`, and rejected for want of funds. The saved rows were then refused as `already_sent`, with last week's
results, and the advised `--sequence` exited 0. Nobody was paid.

**Cause.** Any earlier run that had moved money made the file one that was sent, whatever had become of its rows since.

**Fix.** Such a run no longer counts once every row that it paid has been rejected in a later request on the shared channel, and none has settled since. That is the
rule which already let the rejected one of two equal rows be paid. It costs nothing.

**Tests.** `test_a_recurring_file_whose_rows_are_rejected`, `a_file_that_was_paid_is_sent_again_only_while_all_its_rows_have_since_been_rejected`.

## Equal rows

The same model had one of two equal rows settle, and paid the corrected file. The refusal named both lines as settled, and said to take them out, so one was never paid.
It now leaves as many unnamed as are due (`test_a_corrected_file_with_equal_rows_of_which_one_was_rejected`).

## A number that two runs had

A model attacked the fix. The rows went with no label, so their number was short, and was also that of a run which 0.3.0 had made of the same file. A rerun reported that
one. Such rows now follow a label (`test_rejected_rows_of_a_file_that_0_3_0_paid_are_finished_by_their_number`).

It also noted that a plain repeat of a paid file now pays, once a run of `--again` has had all its rows rejected. That stays: `--again` said that they are due, the saved rows
are the same bytes, and a refusal would lead to `--again`, which checks nothing if it is typed twice.
