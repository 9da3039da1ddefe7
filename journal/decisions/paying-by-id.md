# `kedge pay` on payment ids

## The problem

A payment had no name, so `pay` worked out from values, channels and dates whether it had sent a row. That took about 3,000 lines,
with lanes, turns, labels, check digits, and rejected payments as notes. Twelve known issues remained, and most of them paid twice.

## The decision

Every row has an id, and the service pays an id once. A row without one gets a hash of its batch's name, its values and its count
among equal rows. What is left for `pay` is the one thing that an id from values cannot tell: whether an equal row is the same
payment. It does not guess. It stops, and the clerk answers with `--resume` or `--batch`.

| question | options | choice |
| --- | --- | --- |
| a retry's id | a hash of the last id; or the first id with a number | The number. A loss can take a rejection and its retry, and then both could settle. From `X~retry2` the earlier ids can be read. A file holds that whole name even if it is over 64 bytes, and only the ledger's id is shortened. Shortening it in the file too hid the first try, and paid twice |
| a retry whose earlier try the ledger lacks | cancel that id, and then send the retry; or send it under that id | Under that id. Cancelling came first, but took two steps, and a run that died between them left a due row `cancelled`. Now a series has no gaps, a cancel ends it, and `pay` and `payment` walk it by one function |
| a batch that is run again without its name | cancel some of its nameless ids; or search by values | The search. Such cancels would be notes again, and would miss a part of the file |
| files of earlier releases | keep their reader of labels and runs; or match rows with any equal payment that has no id | Matching, over all history, settled payments first. It needs no knowledge of any release's channels, and knows sorted and split copies, which the old reader forgot after five days |
| more such payments than rows | take the settled ones; read the old labels; or stop | Stop, even with `--resume`. Taking the settled ones called unpaid rows paid: a rejected twin, or the rest of a half-done `--again`. Labels exist only for some runs of one release. The one exception is a single payment after an equal rejection, which counts as its retry |
| history that cannot be read during that search | always refuse; never; or only for a bank that may have such files | The last. Always refusing stops every new file while the archive is silent. A bank's channels are state, so they can always be read: earlier releases left theirs, and a bank's first batch sends its first request on one. Their names proved too little, since `--channel` took any. So on a ledger that may have begun before format 4, any channel counts |
| a row that comes back `repeated` after the look found nothing | succeed; or fail | Send the rest, and fail. It may be another desk's equal row. Failing always was tried, and failed a file on a slow link, where the client repeats its request. So if an attempt went unanswered, and the ledger has that whole request in one piece, `pay` says so and succeeds |

## What was given up

- A file with neither ids nor a name is searched for in all history, where 0.4.0 searched five days. That was not timed. A file
  with either needs no search.
- A bank that has paid a batch or an old file still gets `history_unread` for a nameless file while history is unread. The ledger
  with that file in the hole and the one without look alike, so `pay` must refuse both or risk paying twice.
- An id has no check digits, since any text is one. A mistyped id or batch name is a new payment.
- `--resume` cannot finish a run of `--again` that an earlier release left half done. That release, or a batch of the unpaid rows, must.
- An earlier release's `pay` knows no ids, so a bank upgrades its desks together.

## Reading files

Two sample files were saved again in 131 ways. Titles above the header are now skipped, but never a line with enough cells to be a
row, since a header can be sorted into the middle. No variant paid another amount or account. Text in decomposed Unicode stays other
text. A last line with no line end is read if the row has an id and stops in its reference; without an id, a cut would change the id.

## Tests that went

Each drove a flag or a mechanism that is gone. The successors are in `field/paying/`.

| went | its story is now in |
| --- | --- |
| `a_busy_payers_file_with_padded_references`, `last_weeks_file_after_one_that_began_alike`, `last_weeks_file_with_padded_references`, `a_whole_file_is_refused_and_its_like_is_paid`, `a_file_on_a_named_channel_is_known`, `a_file_that_comes_again_with_the_next_number`, `a_file_that_comes_again_a_week_later_with_no_channel`, `an_old_file_after_an_old_one_that_began_alike`, `a_file_of_0_1_0_is_known_by_its_channel`, `a_file_of_0_1_0_is_known_without_its_channel`, `a_respelled_files_own_rows_are_not_named_as_others`, `a_file_that_comes_back_a_week_later` | `a_paid_file_is_known_however_it_comes_back` |
| `a_file_that_was_cut_short_is_finished_by_its_number`, `last_weeks_unfinished_run_of_0_3_0_is_not_this_weeks`, `a_repeat_by_0_3_0_that_was_cut_short_and_paid_otherwise`, `another_files_beginning_is_not_said_to_be_this_ones`, `numbers_that_0_3_0_printed` | `a_half_paid_file_is_finished` |
| `a_file_that_0_3_0_had_rejected_is_cut_short`, `old_rejected_rows_are_all_saved_but_not_called_due`, `a_file_that_was_rejected_when_0_3_0_sent_it_again`, `a_number_that_two_runs_have_says_so`, `a_number_that_two_runs_have_calls_no_row_due`, `a_file_that_0_3_0_had_rejected_before_and_after_a_row_was_paid`, `a_number_that_two_runs_have_is_told_by_its_channel` | `only_the_rejected_rows_that_were_not_paid_since_are_saved` |
| `a_paid_file_of_which_one_row_settled_again_this_week`, `an_unfinished_file_of_which_one_row_settled_this_week`, `every_row_is_named_that_was_paid_in_an_old_files_stead`, `a_refusal_that_names_every_row_speaks_of_no_rest`, `a_week_later_only_the_same_file_is_refused` | `a_file_is_known_a_week_later_however_it_comes_back` |
| `last_weeks_run_that_was_cut_short`, `an_ordinary_file_leaves_nothing_but_its_rows`, `a_run_is_known_whatever_year_the_ledger_is_in`, `a_run_of_again_that_was_cut_short_last_week`, `the_advice_to_take_rows_out_says_when_they_settled`, `a_long_file_finished_with_any_number_that_was_printed` | `a_file_that_was_cut_short_last_week_is_finished_only_when_asked` |
| `a_daily_file_whose_first_request_never_changes`, `a_file_that_begins_like_one_that_was_cut_short`, `a_file_that_is_the_request_which_a_killed_run_was_about_to_send`, `equal_requests_from_two_desks_are_both_paid`, `an_equal_request_that_is_held_on_its_way`, `again_does_not_finish_a_run_of_another_day`, `again_goes_on_past_another_file_that_shares_a_row` | `a_batch_that_begins_like_one_that_was_cut_short` |
| `a_run_of_again_whose_reply_is_lost` | `a_batch_whose_request_or_reply_is_lost` |
| `a_rerun_of_again_that_is_overtaken_by_its_own_rest`, `a_run_that_was_cut_short_at_its_first_request`, `a_corrected_file_overtakes_the_first_ones_request` | `a_row_that_was_paid_apart_while_its_file_was_on_its_way` |
| `a_file_that_another_desk_pays_while_it_is_on_its_way` | `an_equal_file_that_another_desk_sent_meanwhile_is_named` |
| `a_run_whose_rest_another_file_paid_is_told_how_to_end`, `a_run_of_again_whose_rest_was_paid_on_another_channel` | `a_long_file_repeated_after_its_rest_was_paid` |
| `saved_rows_that_are_rejected_two_weeks_running`, `a_rejected_file_whose_rows_were_then_paid_otherwise`, `a_paid_file_that_was_rejected_and_then_paid_in_part`, `a_file_that_was_rejected_and_paid_apart_is_due_again`, `a_recurring_file_whose_rows_are_rejected` | `a_recurring_file_that_is_rejected_and_paid_apart_each_time` |
| `equal_rows_that_were_rejected_in_two_requests`, `a_corrected_file_with_equal_rows_of_which_one_was_rejected` | `equal_rejected_rows_of_which_one_was_paid_singly` |
| `a_channels_first_file_that_was_rejected`, `a_rejected_file_whose_number_is_ahead_of_its_channel`, `a_chosen_number_reports_a_file_that_was_rejected` | `a_rerun_retries_nothing_and_reports_the_last_try` |
| `an_equal_payment_on_a_named_channel_after_an_accepted_loss`, `numbers_on_a_named_channel_across_two_losses`, `lost_payments_that_are_asked_for_newest_first_and_then_again`, `a_lane_is_not_used_again_after_an_accepted_loss`, `two_losses_that_each_take_the_same_request_of_a_named_channel`, `a_chosen_number_after_a_loss` | `a_lost_payment_is_not_taken_for_an_equal_later_one` |
| `a_printed_number_after_a_rollback_of_every_disk` | `a_lost_payments_id_after_every_disk_was_rolled_back` |
| `runs_of_again_that_a_loss_took_are_each_sent_again` | `every_equal_payment_that_is_due_is_made` |
| `a_bank_with_all_its_channels_uses_an_old_lane_only_if_nothing_was_lost`, `a_bank_with_all_its_channels_is_told_the_printed_number`, `a_single_payment_of_a_bank_with_all_its_channels` | `a_bank_with_all_its_channels_pays` |
| `equal_payments_at_once_from_two_folders`, `machines_that_never_come_back_do_not_use_up_the_channels` | `equal_payments_at_once_from_many_machines_use_no_channel` |
| `a_single_payment_repeated_on_another_channel`, `a_listed_sequence_pays_nothing_on_any_channel`, `a_listed_sequence_pays_nothing_a_week_later`, `a_chosen_number_that_is_repeated_on_another_channel` | `a_listed_id_pays_nothing_a_week_later_from_any_desk` |
| `another_payment_with_that_number_can_be_made_once`, `a_chosen_number_that_a_lanes_rejected_payment_has` | `a_chosen_id_is_not_taken_for_an_equal_payment_that_was_rejected` |
| `again_with_the_number_that_0_3_0_printed`, `a_channels_first_file_under_its_second_number`, `a_number_that_another_files_beginning_has_too`, `a_script_that_numbers_its_files_is_given_one_twice` | `a_flag_that_is_gone_is_refused_with_what_replaces_it` |
| `a_named_channel_on_a_machine_that_is_read_only` | `a_payment_from_a_machine_that_is_read_only` |
| `a_desk_that_died_with_the_turn_holds_nobody_back_for_good` | `a_distant_desks_file_beside_a_busy_desk` |
| `a_service_that_is_not_upgraded_yet` | `a_service_that_is_not_upgraded_yet_pays_nothing_and_says_why` |
| `again_cut_short_after_the_upgrade`, `a_mistyped_number_begins_no_run`, `a_single_payment_with_a_mistyped_number`, `a_file_that_was_cut_short_and_then_paid_by_0_3_0`, `a_number_with_several_wrong_digits` | none: see What was given up |
