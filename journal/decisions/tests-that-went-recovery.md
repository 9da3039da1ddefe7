# Process tests of recovery that went with their mechanisms

Every service now has keepers, so each test in `field/{recovery,rollbacks,losses,mirrors,backups,unread}` was read and either ported or
deleted. A test went only if all that it tested goes. `git show d98ae15e:field/FILE` has each one. Names leave out `test_`, and paths `field/`.

## How the others were ported

Adding keepers is not enough: they make most of these faults harmless, and the test then passes without reaching its mechanism.

| the scene | now |
| --- | --- |
| loses disks, and expects no loss | recovers through the keepers |
| searches disks, backups and the archive, or accepts a loss | loses the keepers too, and takes the last resort |
| takes payments from a mirror | takes them from the one keeper that is left |
| rolls every disk back, and expects the service to reopen | also puts back the keepers' whole machines, or they would keep it closed |
| brings lost replicas back to a notice | brings their keepers back first, or they could acknowledge nothing anyway |

## Mirrors' ledgers

A mirror is only a cache. `kedge lost` still reads the disks of earlier releases' mirrors: `losses/lost_on_mirrors`, `losses/lost_elsewhere`.

| test | states its promise now |
| --- | --- |
| `mirrors/mirror_keeps_lost`, all eight; `mirrors/mirror_notes`, all four: comparing and trimming the ledger | none; a mirror has nothing to keep |
| `mirrors/mirror_ledgers`, all six: filling and bounding it, and deleting it when keepers are added | `mirrors/emptied_mirror` checks that a mirror keeps none |
| `mirrors/usable_copies`, all three; `mirrors/unsynced` | `keepers/upkeep`, `keepers/mishaps`, for a keeper's ledger |
| `mirrors/slow_mirrors`, all five: reading a slow, lying or older mirror in a recovery | none |
| `mirrors/mirror_disasters`: all but `a_backlog_that_the_archive_lacks…`, which is ported | `keepers/disasters`, `recovery/holes_and_keepers` |
| `mirrors/holes_and_mirrors`: `a_mirror_alone_has_the_balances…`, `a_mirror_is_read_for_the_backlog_although_three_others…` | `keepers/last_resorts`: `without_keepers_takes_the_log_of_those_that_are_left` |
| `mirrors/mirrors_fill_gaps`: the case of 200,000 accounts, in which the mirror was due no snapshot | the other cases are in `recovery/holes_and_keepers` |
| `mirrors/mirror_histories`: `a_mirror_keeps_a_file_whose_head_is_damaged` | `keepers/unloaded_keepers` |
| `mirrors/mirror_upkeep`: `a_mirror_that_cannot_sync…`, `a_mirror_that_appends_while_it_syncs…` | `keepers/mishaps` |
| `mirrors/mirrors_in_a_hole`: `a_restarted_mirror_rejoins_a_recovery_from_its_own_snapshot` | none |
| `losses/lost_on_mirrors`: `a_mirror_that_has_rejoined_lists_both_sides_of_its_gap`, `a_mirror_with_the_shortest_segments…` | `losses/lost_elsewhere`: `an_old_mirror_that_once_began_from_a_snapshot…` |
| `losses/lost_uncompared`: `a_mirror_lists_what_a_rollback_took…`, `nor_does_a_mirror_that_set_a_forked_log_aside…`, `a_mirror_that_comes_back_from_a_snapshot…`, and the mirror's case of two others | for replicas, the rest of that file and `rollbacks/hidden_losses`; for the alarm, `mirrors/mirror_histories` |
| `rollbacks/false_stops`: the mirror's case of `blocks_that_a_retired_key_signed…` | its other two cases |
| `recovery/damaged_ends`: `a_mirrors_lost_segment_costs_only_its_own_transactions`, a known issue | none |
| `recovery/recovery_carries_over`: `the_kept_opening_is_used_although_a_mirrors_snapshot_would_do`, `a_mirrors_log_of_an_earlier_identity_fills_a_hole` | `recovery/kept_openings`, `recovery/holes_and_keepers` |
| `recovery/recovery_carries_over`: the case of `a_mirror_that_turns_a_revoked_key_away…` that accepts the loss | none; a keeper that turns the key away must be stopped first |
| `recovery/stale_words`: `a_mirror_gives_its_payments_to_the_operator_that_root_names` | none; keepers obey only listed operators |
| `recovery/unfinished_recoveries`: `a_mirrors_history_is_kept_after_a_killed_run_and_the_loss_of_the_backup` | none |

## `sites_needed`, sites' fences and `recover --site`

| test | states its promise now |
| --- | --- |
| `rollbacks/old_services`: `a_lone_site_that_is_rolled_back…`, `an_image_from_a_clean_stop_does_not_undo_the_fence…` | `keepers/forgotten_fences` |
| `recovery/recoveries_open`: `sites_are_those_of_the_log_and_not_of_the_last_snapshot` | none |
| `recovery/recovery_evidence`: `sites_that_were_away_do_not_vouch_for_every_payment` | none; no site vouches |
| `recovery/recovery_sites`: `a_needed_site_that_has_only_spares_stays_needed` | none |
| `recovery/recovery_variants`: `after_a_restart_the_sites_that_a_payment_needed…` | none |
| `recovery/stale_words`: `sites_that_are_switched_off_are_not_needed_afterwards`, `a_plan_that_needs_sites_that_are_switched_off…` | `recovery/recoveries_open`: `approved_plan_opens_with_a_site_down` |
| `recovery/stale_words`: `a_loss_puts_no_node_back_in_a_site_that_it_has_left`, and the known issue `a_move_that_the_backup_and_the_office_have_both_missed…` | `an_old_office_puts_no_replica_back_in_a_site_that_it_has_left`. A wrong site no longer counts towards a payment |

## Recovery by counting replicas' disks

The last resort records a possible loss whatever the disks show, so no witness is needed to deny them the verdict.

| test | states its promise now |
| --- | --- |
| `rollbacks/old_services`: `a_founder_that_is_rolled_back_is_no_proof…` | `keepers/old_machines`: `images_from_before_a_change_of_the_voters_do_not_reopen` |
| `rollbacks/old_services`: `a_recovery_sees_that_every_disk_went_back_by_a_moment`, `a_spare_that_lacks_the_last_moment…`, `a_rollback_just_after_a_change_of_the_operators_is_never_silent` | `keepers/stale_replicas`: `rolled_back_replicas_stay_closed…`; `keepers/old_machines`: `images_of_all_seven…` |
| `recovery/lossless_verdicts`: `nobody_is_told_to_attest_disks_that_a_mark_contradicts` | `a_commit_that_is_noted_beside_a_key_shows_a_loss` |
| `recovery/recorded_losses`: `mirror_is_heard_before_nothing_is_called_lost` | `keepers/stale_replicas`: `rolled_back_replicas_stay_closed…` |
| `recovery/recovery_evidence`: `status_names_the_payments_that_a_lossless_recovery_lacks` | `rollbacks/hidden_losses` |
| `recovery/recovery_verdicts`: `disks_that_stopped_cleanly_during_an_election_lose_nothing` | none; the keepers have no votes to weigh |
| `recovery/damaged_runs`: the cases with `--disks-intact` | the plain ones |

## Successions that replicas sign

| test | states its promise now |
| --- | --- |
| `recovery/recovery_verdicts`: `an_unsigned_recovery_that_was_never_reported…`, `the_dry_run_knows_that_no_replica_signs…` | `recovery/runbook` and `recovery/unfinished_recoveries` compare the dry run's `following` with the run's |

## Faults that needed keepers

All four were expected to fail.

| test | states its promise now |
| --- | --- |
| `rollbacks/open_images`: `a_founders_whole_machine_that_is_put_back_stays_shut` | `keepers/old_machines`: `images_from_before_a_change_of_the_voters_do_not_reopen` |
| `rollbacks/open_images`: `a_needed_lone_site_that_is_put_back_whole_keeps_its_fence` | `keepers/forgotten_fences` |
| `rollbacks/open_images`: `replicas_that_were_only_cut_off_acknowledge_nothing` | `keepers/old_machines`: `replicas_that_a_recovery_cannot_reach_stop_paying` |
| `rollbacks/two_rollbacks`: `two_whole_machines_that_are_put_back_together_lose_nothing` | `keepers/old_machines`: `two_images_that_meet_in_a_restart_hide_no_payment` |

## The restart's wait for the archive

Only a service without keepers stayed closed until its archive had answered. One with keepers looks for a second, reopens, and stops once
it reads a notice. That matters only if a majority of the keepers that the last resort took for lost return with their replicas. It is a
known issue, shown by `rollbacks/unread_notices`: `lost_replicas_stay_closed_until_a_slow_archive_has_answered`.

| test | states its promise now |
| --- | --- |
| `rollbacks/ended_identities`: `lost_replicas_stay_shut_although_they_cannot_read_the_archive` | none. It is that known issue, as is `rollbacks/damaged_notices`: `a_rotted_notice_keeps_lost_replicas_closed` |
| `rollbacks/damaged_notices`: `junk_in_a_notices_place_holds_a_restart_up_until_it_is_deleted` | `junk_in_a_notices_place_holds_no_restart_up` |
| `rollbacks/unread_notices`: `a_restart_without_the_archive_says_what_ends_its_wait` | `a_restart_does_not_wait_for_an_archive_that_is_away` |
| `rollbacks/notices_behind_gateways`: the failing listing of `a_failed_listing_does_not_hide_the_new_replicas` | its second half is `a_lost_notice_does_not_hide_the_new_replicas` |

## Ported, but asking less

| test | no longer asks | why |
| --- | --- | --- |
| `rollbacks/notices_behind_gateways`, the dark and the lagging gateway; `rollbacks/unread_notices`, the slow archive; `unread/failing_reads`: `a_start_of_lost_replicas…` | that nothing is answered before the notice is read | the wait above |
| `rollbacks/old_services`: `marks_of_a_history_that_every_disk_left…` | an alarm | the keepers show that no payment is missing |
| `recovery/before_the_fence`: `a_recovery_that_was_practised_on_a_copy…`; `recovery/unread_archives`: `a_recovery_through_the_keepers_needs_no_archive` | a warning about the archive | a recovery through keepers searches none |
| `recovery/recorded_losses`: `abandoned_attempt_is_not_finished_over_later_payments` | `stale_identity`, and `--supersede` | the last resort is refused, and the keepers lose nothing |
| `mirrors/full_mirror`; `mirrors/mirror_histories` | anything of the mirror's ledger | it has none |
| `backups/backup_storm` | that the last resort opens, if a race has lost the receipt of the snapshot that crosses a gap | it is a known issue, which `recovery/damaged_ends` shows every time |
