# Tests that went with the nodes' side of the second way

[One way](one-way.md) has the decision.

## Mirrors' ledgers

| test | why it went, or where its promise is now |
| --- | --- |
| `mirror/tests/log.rs`: `every_mirror_keeps_the_replicas_own_entries_until_the_archive_has_them`, `a_mirror_that_restarts_with_a_torn_log_holds_each_entry_once`, `a_lost_log_begins_again_at_the_first_cut_that_gets_evidence`, `a_mirror_stays_within_its_budget_and_says_that_the_archive_lacked_the_rest` | A mirror writes no log. |
| the same file: `with_every_replica_lost_a_restarted_mirror_gives_its_log_to_the_operator_and_those_named`, `a_block_in_two_runs_is_executed_and_logged_once` | In `witness.rs`, less their checks of the log. |
| `mirror/tests/storms.rs`: `a_full_disk_does_not_stop_a_mirror` | Stays. It expected the alarm that the log cannot be kept, and now expects none. |
| `mirror/ledger/compare.rs`: `a_question_that_stays_open_is_asked_about_once_a_minute` | A mirror compares no log. |
| `field/upgrades/test_old_mirrors.py`: `test_an_upgraded_mirror_alone_brings_back_all_that_it_held` | Ported: the mirror's disk is copied as a backup, from 0.4.0 and from 0.5.0, and must be unchanged afterwards. |
| the same file: `test_an_upgraded_mirror_keeps_what_a_rollback_took_while_it_was_down` | It tested the comparison of a mirror's log. The ported test shows that no old file is touched. |
| the same file: `test_an_upgraded_mirror_still_lists_what_a_recovery_lost` | Stays. It lists the same payments, and now says that the list may not be all. |

## Sites as a quorum

| test | why it went, or where its promise is now |
| --- | --- |
| `node/tests/model/sites.rs`: `what_is_released_survives_the_loss_or_the_fencing_of_sites` | No release counts sites, and no recovery fences one. `rules/tests/keepers_model` has the releases. |
| `node/tests/model/lone_sites.rs`: all four | They asked on what word a needed site's last node may return. No site is needed. |
| `rules/keepers/tests.rs`: `the_first_listing_needs_the_old_sites_and_a_majority_of_keepers` | Now `only_a_drill_releases_without_a_majority_of_keepers`. |
| `client/tests/calls/preconditions.rs`: the half of `a_change_carries_the_precondition_that_it_was_last_given` that called `change_at` | That call only reached a leader which was short of sites. |

## The programs of 0.4.0

| test | why it went, or where its promise is now |
| --- | --- |
| `node/tests/model/final_times.rs` | It modelled the floors of time, which only format 3 had. A final time is now always a transaction; `field/reads/test_final_times.py` tests that. |
| `engine/sequencer/closing.rs`: `in_the_newest_format_one_block_lowers_the_setting_and_puts_it_back` | The file's other tests now check that of every case. |
