# Tests that went when every service got keepers: upgrades

Each ran this release beside 0.4.0 or an earlier one, in a service without keepers. This release refuses to serve that: such a service
[goes through 0.5.0](../../docs/operator/upgrading.md), which takes it to format 4 and gives it keepers.

| test | mechanism | its promise is now in |
| --- | --- | --- |
| `holds/test_earlier_release`: `holds_groups_and_returns_wait_for_the_last_replica` | the change to format 4 among mixed releases | none |
| `ids/test_earlier_release`: the half in which ids wait for the last replica | the same | its other half: `ids_stop_no_earlier_reader_of_payments` |
| `upgrades/test_oldest_release`: `format_4_waits_for_a_spare_and_then_shuts_the_last_release_out` | the same | none |
| the same file: `operators_force_out_a_dead_replica_that_holds_up_format_4` | the same | none |
| the same file: `no_unfreeze_is_planned_before_format_4` | serving in format 3 | none |
| the same file: `a_replica_of_0_3_0_serves_nothing_until_it_is_upgraded` | serving beside 0.3.0 | the same file: `a_replica_that_is_upgraded_too_soon_gives_no_majority_and_can_go_back` |
| `upgrades/test_keepers_for_the_oldest_release` | this release's `keeper add` under a certificate from 0.1.0 | `upgrades/test_oldest_release`: `it_gets_keepers_under_0_5_0_and_then_loses_nothing` |
| `e2e/upgrade.rs`: `no_payment_is_taken_in_format_1_although_a_voter_still_runs_the_released_program` | serving beside 0.1.0 | `a_replica_that_is_upgraded_too_soon_gives_no_majority_and_can_go_back` |
| the same file: `the_status_says_that_the_first_recovery_will_halt_every_bank_until_it_is_done` | serving under a certificate from 0.1.0 | none |
