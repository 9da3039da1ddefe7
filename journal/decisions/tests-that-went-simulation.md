# Tests that left the simulation

Every simulated service has keepers now. A test went only if all that it tested was a mechanism of a service without them.
Names are those in `crates/node/tests/simulation`, under `stories/` unless they say `chaos`.

| the test | its mechanism | what states its promise now |
| --- | --- | --- |
| `disasters::a_rerun_that_lacks_a_signature_names_the_replicas_and_goes_on_with_them_or_on_a_word` | successions signed by replicas | `keepers::with_one_of_those_emptied_it_takes_the_absent_keeper_or_an_attestation` |
| `disasters::a_lost_disk_and_a_restart_take_the_operators_word_with_or_without_an_earlier_record` | counting replicas' disks | `keepers::three_keepers_of_which_one_restarted_reopen_only_on_an_attestation` |
| `planned_stops::four_disks_are_enough_with_the_one_that_holds_the_token_of_a_leader_that_handed_over` | counting replicas' disks | `keepers::every_replica_and_spare_is_destroyed_twice_and_nothing_is_lost`: no disk is needed |
| `planned_stops::two_of_three_disks_are_enough_whoever_holds_a_token_if_all_three_machines_answer` | the same | the same |
| the second half of `replacements::a_recovery_at_any_moment_of_the_leaders_replacement_is_signed`, which left out `VotersLogIsPreferred` | successions signed by replicas | its first half: banks follow such a recovery |
| `sites::the_number_can_be_lowered_while_payments_wait_even_under_a_new_leader` | `sites_needed` | `chaos::standing::payments_flow_beside_faults_that_stay`: a majority of the replicas pays, in whichever sites |
| `sites::the_number_can_be_lowered_after_all_that_are_left_have_restarted` | `sites_needed` | `power::after_a_power_cut_a_bare_majority_waits_and_says_for_whom`: five of seven reopen |
| `sites::spares_that_restart_while_a_site_is_dark_count_again` | `sites_needed` | `keepers::payments_wait_while_two_keepers_are_down_and_a_third_has_restarted` |
| `sites::a_spare_that_forgets_its_fence_does_not_give_the_old_service_a_third_site` | sites' fences | `keepers::images_from_before_a_recovery_stay_closed` |
| `keepers::a_running_service_is_given_keepers_and_then_loses_every_replica` | serving before the first list of keepers, which is now left to release 0.5.0 | `keepers::every_keeper_is_replaced_in_turn_and_the_new_ones_alone_reopen_the_service` for keepers that join; `field/upgrades` for the step under 0.5.0 |
| the half of `rotation::leaving_a_safeguard_out_locks_the_operator_out_or_admits_the_removed_replica` that left out `DirectoryNamesReplicas` | counting replicas' disks: only a disk that counts brings its own voters, so leaving the rule out changes nothing now (8 seeds, both ways of recovering) | `rotation::a_removed_replica_is_not_admitted_again_or_given_the_new_key`, through the keepers and by the last resort |
| in `chaos::disasters`: a mirror as a source of payments, the hole that it could leave, its warning about a revoked key, and `sites_needed` | mirrors' ledgers, `sites_needed` | the same test: the last resort keeps all that a surviving keeper held |

## Tests that stayed under another name

| before | now |
| --- | --- |
| `chaos::no_id_pays_twice_and_every_hold_ends_once`, `chaos::keepers::with_keepers_nothing_is_lost_…` | one test, since the second always had the first's workers: `chaos::keepers::nothing_is_lost_no_id_pays_twice_and_every_hold_ends_once` |
| `partial_cuts::a_leader_that_reaches_too_few_sites_…` | `…too_few_keepers…` |
| `sites::two_sites_that_are_cut_off_answer_nothing_that_the_others_lack` | `…that_the_keepers_lack` |
| `sites::through_random_faults_all_that_is_applied_anywhere_is_held_in_three_sites` | `…is_held_by_most_keepers` |
| `approvals::wherever_an_approved_recovery_dies_…` | `wherever_an_approved_last_resort_dies_…` |
| `forgetful_disks::a_recovery_finds_the_payments_…` | `the_last_resort_finds_the_payments_…` |

`every_write::an_upgrade_survives_…` now takes the disks of 0.1.0 through the last resort, since they no longer serve as they are. That has 170 writes where the upgrade had
60, so it dooms one replica and all three, where it doomed each in turn and all three. The other stories of `every_write` have three replicas for five, and a new one dooms the keepers.

## Seeds

Six seeds of each mode took this much processor time, in the dev profile on a busy machine. The disasters' figure with keepers is from 40 seeds.

| mode | a seed without keepers | with | seeds before | now |
| --- | --- | --- | --- | --- |
| `the_promises_hold` | 2.7 s | 4.2 s | 250 | 120 |
| `no_late_write` | 5.7 s | 8.6 s | 60 | 30 |
| `no_id_pays` | 7.2 s | merged | 40 | |
| `payments_flow_beside` | 2.5 s | 3.3 s | 100 | 60 |
| `a_recovery_keeps` | 7.7 s | 14.7 s | 100 | 70 |

These five then take about 2,000 s, where they took 2,300. That pays for part of what keepers add to the stories.
