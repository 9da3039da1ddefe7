# Tests that went when every service got keepers: the running service

These are from `archive`, `availability`, `keepers`, `keys` and `membership` in `field/`. Each tested only a mechanism that a service with keepers does not have.
Every other test of those folders was ported, as were all of `following`, `holds`, `ids`, `paying` and `reads`.

With keepers `sites_needed` is 1, so no payment waits for a site, and no site has a fence or needs a witness. Keepers cannot be added under a
certificate from 0.1.0, so 0.5.0 recovers such a service first, and this release never serves under one. With keepers a mirror keeps no ledger.

| test | mechanism | its promise is now in |
| --- | --- | --- |
| `archive/test_segment_bounds`: in `a_mirror_keeps_up_with_the_shortest_segments`, the check of the mirror's log | mirrors' ledgers | the rest of that test: the mirror shows every payment |
| `keepers/test_last_resorts`: `sites_take_the_place_of_the_keepers_that_a_recovery_leaves` | `sites_needed` after the last resort | `keepers/test_new_keepers`: `it_opens_with_the_empty_keepers_and_keeps_recover_after` |
| `keys/test_lost_revocations`: `a_stolen_key_stays_out_after_a_loss_if_a_mirror_knows` | mirrors' ledgers | the same file: `a_node_that_returns_names_the_revocations_that_the_directory_lacks`, for a replica and a spare |
| the same file: `a_lost_revocation_is_named_before_its_mirror_has_the_new_certificate`, a known issue | mirrors' ledgers | none |
| `availability/test_leaders`: `a_leader_that_reaches_too_few_sites_gives_way` | `sites_needed` | `keepers/test_absent_keepers`: `a_leader_that_reaches_too_few_keepers_hands_over` |
| the same file: `a_roll_calls_winner_that_then_loses_its_links_gives_way`, the case `a site` | `sites_needed` | its other case, with keepers |
| `availability/test_lowering_sites`: `sites_needed_is_lowered_while_a_sites_disks_hang` | lowering `sites_needed` | none |
| the same file: `sites_needed_is_lowered_twice_with_approvals` | the same | none |
| the same file: `sites_needed_is_lowered_after_a_restart` | the same | none |
| the same file: `a_leader_without_a_majority_does_not_advise_lowering_the_number` | the same | none |
| the same file: `only_an_operator_is_shown_an_unconfirmed_directory` | the same: only a leader that is short of sites shows one | none |
| the same file: `apply_does_without_a_needed_site_that_is_down` | the same, or replacing a needed site | `membership/test_apply`: `one_plan_replaces_lost_machines_although_the_command_is_killed` |
| `availability/test_open_restarts`: `the_last_replica_of_a_needed_site_restarts_cleanly`, a known issue | sites' fences | `availability/test_restarts`: `a_replica_restarts_cleanly_twice_in_a_row`, with three down |
| the same file: `a_needed_sites_only_node_joins_a_total_restart_late`, a known issue | sites' fences | none |
| the same file: `a_needed_sites_only_node_rejoins_after_a_crash`, a known issue | sites' fences | none |
| `availability/test_restarts`: `a_needed_sites_only_node_restarts_cleanly_while_another_site_is_down` | a lone site's token | none. A keeper has no token: see the next row |
| the same file: `a_sites_last_node_with_no_witness_names_the_step_that_ends_the_wait` | sites' fences | `keepers/test_absent_keepers`: `a_restarted_keeper_waits_for_a_majority_of_the_others` |
| the same file: `a_lone_replica_that_misses_the_roll_call_names_steps_that_work` | sites' fences | the same |
| the same file: `a_node_that_is_refused_for_want_of_a_witness_adds_nothing_to_the_log` | sites' fences | none |
| the same file: `a_recovery_opens_although_a_sites_last_replica_misses_its_roll_call` | sites' fences | none. It waits for no site |
| the same file: `a_needed_site_catches_up_from_before_the_leaders_log` | feeding a site while nothing can be released without it | `keepers/test_returning_keepers`: `a_keeper_that_no_log_reaches_back_to_restores_from_the_others` |
| the same file: `a_needed_site_catches_up_past_segments_that_a_disk_budget_has_dropped` | the same | the same |
| the same file: `a_sole_replicas_needed_site_catches_up_past_dropped_segments` | the same | the same |
| `membership/test_apply`: in `what_cannot_be_applied_changes_nothing`, the refusal to make a replica a spare | a refusal only without keepers | the same file: `every_voter_becomes_a_spare_and_serves_until_the_newcomers_vote` |
| `membership/test_handovers`: `payments_flow_while_a_needed_sites_replica_waits_for_its_replacement` | `sites_needed` | `membership/test_removals`: `a_replica_keeps_its_vote_through_a_restart_while_its_replacement_is_awaited` |
| the same file: `a_sites_only_listed_node_rejoins_beside_a_dead_leaver`, a known issue | sites' fences | none |
| the same file: `apply_waits_for_the_history_of_a_replica_that_the_others_do_not_watch`, the case `0.1.0` | serving under a certificate from 0.1.0 | its other case |
| the same file: `apply_waits_for_a_replica_that_was_filed_as_removed_before_a_recovery`, the case `0.1.0` | the same | its other case |
| the same file: `a_silent_replica_of_0_1_0_is_not_removed_with_the_only_copy_of_some_history` | the same | `membership/test_removals`: `a_removal_does_not_succeed_while_only_a_silent_replica_has_some_history` |
| the same file: `a_removed_replica_of_0_1_0_erases_its_keys` | the same | the same file: `a_removed_replica_that_still_voted_at_a_recovery_erases_its_keys` |
| the same file: `a_removed_replica_of_0_1_0_that_has_lost_its_disk_erases_its_keys`, a known issue | the same | that test's case `emptied`, which passes |
| `membership/test_removals`: `a_needed_sites_last_working_node_is_removed_only_by_force` | `sites_needed` | the same file: `the_service_itself_refuses_a_removal_that_leaves_too_few_disks` |
| the same file: `one_request_replaces_the_only_replica_of_a_site_that_is_needed` | `sites_needed` | the same file: `a_spare_replaces_the_only_replica` |
| `membership/test_site_names`: `three_sites_keep_each_payment_in_two_by_default` | the default of `sites_needed` | `keepers/test_absent_keepers`: `without_a_majority_nothing_is_acknowledged_or_read` |
| `membership/test_status_claims`: `a_site_that_commits_alone_with_a_leaving_voter_may_lose_payments` | which sites hold an acknowledged payment | none. The keepers hold it |

## Ported under another name, or with another fault

| was | is now | what changed |
| --- | --- | --- |
| `archive/test_after_a_hole`: `a_receipt_from_the_hole_does_not_condemn_the_mirrors_history` | `a_receipt_from_the_hole_does_not_condemn_the_history` | the hole is in a backup, as in all three files about holes |
| `following/test_banks_in_a_hole`: `a_bank_pays_after_an_approved_recovery_from_a_mirrors_snapshot` | `..._from_a_disk_with_a_hole` | the same |
| `archive/test_disputed_archive`: `disks_that_all_count_lose_nothing_once_the_clone_is_disowned` | `a_clone_in_the_archive_costs_a_recovery_through_keepers_nothing`, and `a_last_resort_with_every_disk_keeps_the_real_history_once_the_clone_is_disowned` | disks prove nothing any more |
| the same file: `a_clones_own_recovery_is_disowned_with_it` | the same name | it recovers through the keepers, and shows that uploads go on. The last resort kept every payment, but dated its loss from where the disowned successor parts |
| `availability/test_restarts`: `a_closed_replica_promises_a_lossless_recovery_only_if_there_is_one` | `a_closed_replica_promises_the_lossless_recovery_that_the_keepers_allow` | there always is one |
| `availability/test_leaders`: `a_roll_calls_winner_that_reaches_too_few_sites_gives_way` | `..._too_few_keepers_gives_way` | keepers for sites |
| `availability/test_lowering_sites`: `every_replica_names_the_want_of_sites`, `a_leader_that_may_have_been_replaced_refuses_no_change_for_good` | in `test_too_few_keepers` | the same |
| `following/test_client_doubts`: `a_change_of_sites_that_gets_no_answer_is_not_said_to_have_applied_nothing` | `a_change_that_gets_no_answer_...` | the same, with `recover_after` as the change |
| `keys/test_late_changes`: `a_late_attempt_does_not_lower_the_sites_needed_again` | `a_late_attempt_does_not_lower_a_setting_again` | `recover_after` is the setting |
| `keys/test_approved_revocations`: `one_operator_forces_no_removal` | the same name | too few disks would be left, not too few sites |
| `membership/test_removals`: `a_removal_is_checked_during_an_upgrade` | the same name | the other release is 0.5.0 |
| `keepers/test_latecomers`: `keepers_that_are_named_but_not_listed_follow_a_recovery` | the same name | they join three that are listed |
| `keepers/test_first_listing`: `the_last_releases_sample_is_upgraded_and_given_keepers_while_a_bank_pays` | `a_sample_without_keepers_is_given_them_and_upgraded_while_a_bank_pays` | 0.5.0 adds them, and the upgrade follows |
