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
