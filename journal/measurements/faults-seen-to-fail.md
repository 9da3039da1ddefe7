# Which tests were seen to fail

A test that has never failed may test nothing. A reader who wrote none of the fixes ran these against the fault itself, at
commit 96bdb87, and another the tests that were added or changed up to 19253e6. A failure counted only for the fault's own reason, and not for a flag or field that an old program lacks.

- **0.2.0** or **0.1.0**: today's test, with that release as the program.
- **Removal**: one safeguard was taken out of today's code. Each removal was behind its own switch, so that none
  masked another.
- **Reported**: whoever mended the fault saw the failure. It was not run again.

Every test in the first two kinds also passed on today's code. A wait gave up after 60 s, and stories of the simulation
ran on a few seeds only.

## Faults of release 0.2.0

| fault | test | how it failed |
| --- | --- | --- |
| An image's token revives an ended identity | `an_image_from_a_clean_stop_does_not_revive_the_identity_that_a_recovery_ended` | 0.2.0: the image said `open` |
| Good disks return after a recovery, with no alarm | `a_loss_that_no_link_admits_raises_an_alarm_and_is_listed` | 0.2.0: no alarm |
| A lost branch's index gives a wrong balance | `the_index_of_a_lost_branch_of_the_same_identity_hides_nothing` | Reported |
| An unmounted archive reads as empty | `no_loss_is_named_or_accepted_while_the_archive_is_unmounted` | 0.2.0: it advised a loss |
| | `an_archive_that_is_unmounted_or_anothers_is_refused_and_never_taken_for_empty` | 0.2.0: the drill passed |
| So does one that says `SlowDown` | `whichever_request_to_the_archive_fails_it_is_reported_as_unread` | Removal: nothing was reported as unread |
| Emptied replicas begin a new archive | `emptied_replicas_begin_no_archive_at_a_bare_mount_point_even_once_refilled_and_restarted` | Removal: they filled the mount point |
| Clones raise no alarm | `a_clone_that_shares_the_archive_alarms_both_sides_until_an_operator_has_seen_to_it` | Removal: no alarm |
| A clone's history beats a real disk's | `a_real_disk_beats_a_clone_in_the_archive_and_the_parting_is_named` | 0.2.0: it ended at the clone's 2,294, not 1,424 |
| A dead branch makes the certificate stale | `a_dead_branch_with_a_higher_epoch_does_not_make_the_newest_certificate_stale` | 0.2.0: `stale_identity` |
| Going back records too small a loss | `going_back_to_an_earlier_certificate_loses_all_that_followed_the_parting` | Removal: kept through 1,434, not 1,394 |
| | `going_back_to_an_earlier_certificate_records_the_loss_from_where_its_successor_left`, on processes | Removal of `LossBeginsAtTheParting`: 178, not 76 |
| An older copy of the archive is accepted | `an_older_copy_of_the_archive_is_refused_after_a_kill_at_any_drop` | Built in 0.2.0's source: no archive alarm, and 10,987 transactions missing. Removal of the note before a drop: the older copy was used |
| Uploads stop at a fence | `replicas_that_stay_fenced_say_what_is_unarchived_and_upload_it` | 0.2.0: the status never said that all was archived |
| A replica has no archive set | `a_replica_that_has_lost_its_archive_setting_says_so_even_on_an_empty_disk` | 0.2.0: no alarm |
| Old objects expire under the marker | `old_objects_that_expire_under_the_marker_are_missed_within_a_minute` | Removal: not repaired |
| A lost segment hides those before it | `lost_segments_hide_only_their_own_transactions` | Removal: seqno 1 could not be proved without 418 to 817 |
| A drill is silent about it | `a_drill_warns_of_a_lost_segment_that_it_did_not_need` | 0.2.0: no warning |
| History is called complete without it | `a_segment_that_is_gone_from_behind_the_scrub_is_missed_before_history_is_called_complete` | Removal: complete |
| With no archive, the new certificate opens no backup | `with_no_archive_the_new_certificate_opens_a_backup_from_before_its_recovery` | 0.2.0: `unknown_identity` |
| A forked Python client says `settled` | `python/tests/test_forks.py` | Reported |
| An older certificate erases the checkpoint; accepting erases the roster | `crates/kedge/tests/e2e/following/files.rs` | 0.2.0: it paid after a rollback, and found no replica after accepting |
| A mirror's unsigned checkpoint is stored | `a_mirrors_checkpoint_counts_only_as_the_service_signed_it` | Removal: seqno 2^40 was stored |
| Payment files: stray quotes, reruns, exit 0 | `crates/kedge/tests/e2e/api/reruns.rs`, `field/paying/test_payment_files.py` | 0.2.0: 3 of 4 rows were paid, and a file was paid twice. The exit status is only reported |
| Times before the upgrade, and clocks a year ahead | `field/reads/test_times.py` | 0.2.0: 2 of 42 payments in a statement; no alarm |
| Auditors' pages cross a loss unwarned | `a_reader_of_lost_transactions_is_refused_until_it_has_gone_back` | 0.2.0: the page named no loss |
| The verifiers disagree on two certificates | `test_they_agree_on_a_file_of_two_certificates` | Reported |
| Answers under a retired certificate | `crates/client/tests/calls/retired.rs` | Reported |
| A plan for a future version never lapses | `a_plan_for_a_version_to_come_brings_no_removed_replica_back` | 0.2.0: the recovery ran |
| | `a_plan_for_a_version_to_come_stops_no_replica` | Removal: the fence was raised |
| A used approval fences a late replica | `a_used_approval_shuts_out_no_replica_that_missed_the_opening` | Removal: the fence was raised |
| A drill's leftovers | `crates/kedge/tests/e2e/scenarios/drills.rs` | Reported |
| A running drill blocks a real recovery | `a_drill_on_empty_machines_is_no_obstacle_to_a_real_recovery_onto_them` | 0.2.0: `stale_identity` |
| One operator adds an auditor | `one_operator_changes_no_key_replica_or_number` | 0.2.0: it was added |
| Or a mirror | `one_operator_admits_no_mirror_but_may_revoke_one` | 0.2.0: it was admitted |
| The ledger does not say who made a change | `the_ledger_says_which_key_made_each_change` | 0.2.0: no change named a key |
| The runbook leaves every operator's key in one folder | `field/keys/test_keys.py` | 0.2.0's runbook: the keys in the office were enough |
| A voter erases its keys; a healthy replica goes for a spare that cannot join | `a_replica_that_was_removed_and_taken_back_keeps_its_keys`, `a_replica_that_works_stays_until_its_replacement_has_joined` | Reported |
| Erased keys stay on the device | `only_the_kept_key_remains_and_only_its_owner_may_read_it` | Removal: the bytes were still there |
| Raw S3 errors show a session token | `an_error_gives_the_servers_code_and_nothing_else_of_its_reply` | Removal: the token was in the error |
| Payments stay in format 1 | `no_payment_is_taken_in_format_1_although_a_voter_still_runs_the_released_program` | Reported |
| A guard held across a call hangs a recovery | `no_watch_guard_is_held_across_a_call` | Reported |
| An interrupted recovery, then three lost disks | `a_record_whose_disks_are_then_lost_is_still_followed` | 0.2.0: `too_few_ledgers` |
| Replacing the leader leaves a recovery unsigned | `a_recovery_at_any_moment_of_the_leaders_replacement_is_signed` | Removal: "the replicas signed none" on seeds 8, 12, 18 and 26, but not on 0 to 5 |
| A removed replica has a veto | `a_removed_replica_that_still_runs_has_no_veto_and_gets_no_seat` | 0.2.0: `not_admitted`, from that replica |
| Long lineages slow everyone | `a_bank_that_asks_for_long_lineages_holds_up_neither_short_ones_nor_another_bank` | Removal: no limit on their rate. It tests the queue, and not payments' latency |
| A name's first address is dark | `a_dark_or_closed_address_hides_no_live_one` | Removal: no connection in 30 s |
| IPv6-only names fail | `field/availability/test_names.py` | 0.2.0: connection refused |
| A hole in one log closes the service | `crates/kedge/tests/e2e/scenarios/holes.rs` | 0.2.0: it never opened |
| No alert when the leader has lost its majority | `deploy/alerts.test.yml` | 0.2.0's rules: nothing fired |
| False damage under a disk budget | `segments_that_were_dropped_just_before_a_kill_are_not_taken_for_damage` | Removal: 16 needless repairs |
| | `restarts_under_a_budget_raise_no_alarm` | 0.2.0: a false alarm in 2 runs of 3. Removal: in 3 of 3 |
| An audit fails on a lost branch's snapshots | `an_audit_passes_over_the_snapshots_of_a_branch_whose_loss_was_accepted` | 0.2.0: `not_endorsed` |

## Faults of release 0.1.0 whose tests had never failed

| fault | test | how it failed |
| --- | --- | --- |
| A listed name counts as a copy | `old_machines_retired_once_history_is_complete_leave_no_damaged_copy_as_the_only_one` | 0.1.0: `ledger_damaged` |
| | `a_damaged_copy_in_the_archive_never_counts`, `an_emptied_replica_under_a_budget_is_complete_only_with_copies_that_it_has_read` | Removal: complete, with a damaged copy |
| An unmounted archive is made afresh | `a_missing_mount_point_is_not_made_afresh`, `a_disk_that_has_dropped_segments_begins_no_new_archive`, `an_emptied_replica_learns_from_its_peers_that_there_was_an_archive` | Removal: the empty place was used |
| A refusing archive raises no alarm | `an_expired_key_raises_an_alarm_and_is_renewed_without_a_restart`, `a_key_that_may_read_but_not_upload_raises_an_alarm` | Removal: no alarm |
| Credentials are read once | The first of those two | Removal: it never caught up |
| Object Lock refuses every upload | The second of those two | Removal of the checksum: never archived |
| A replaced replica keeps its rights | `the_service_key_goes_to_the_identitys_replicas_and_to_nobody_else` | Removal: it got the roll. A second removal: an operator was sent the key |
| | `a_replaced_replica_that_poses_as_the_leader_gets_no_right_and_no_key` | Removal: the service stayed closed |
| A restart after a failed sync | `a_restart_after_a_failed_sync_counts_nothing_that_is_only_in_memory` | Removal: a power cut took the entry |
| A planted file vetoes a recovery | `the_files_of_a_successor_that_never_was_veto_nothing` | 0.1.0: `stale_identity` |
| A tampered copy defeats good ones | `a_copy_with_the_right_transactions_in_false_blocks_gives_way_to_the_next` | Removal: `ledger_damaged` |
| An archived object is read with no bound | `a_huge_object_in_the_archive_is_replaced_unread` | 0.1.0: "out of memory" |
| | `a_huge_file_that_ends_as_a_segment_should_is_not_read` | Removal of `SegmentCopy::check_length`: 540 MB were read |
| A paused minter fails the recovery | `a_recovery_outlasts_a_minter_that_is_paused` | 0.1.0: `no_reply`, 3 runs of 3 |
| A bad piece causes a full replay | `a_bad_piece_on_every_disk_is_fetched_from_a_peer_whose_bad_one_is_another` | 0.1.0: `full_replay` |
| | `a_bad_piece_comes_from_the_next_source_and_the_report_says_so` | Removal: the snapshot's chain was not used |

## Faults that the manual's own limits led to

Each test failed on the commit before its fix.

| fault | test | how it failed |
| --- | --- | --- |
| A busy payer's corrected file pays twice | `no_row_is_paid_twice_because_its_payer_is_busy` | It was paid |
| No file is paid for five days after an upgrade from 0.1.0 | `a_file_is_paid_once_just_after_the_upgrade_from_format_1` | `bad_request` |
| Any user of a machine can read its ledger and backups | `no_other_user_of_the_machine_can_read_a_nodes_ledger_or_its_backup` | Mode 0755 |

The simulation's checks of disasters, late writes and faults that stay are in [their own entry](../decisions/simulated-disasters.md#the-checks-seen-to-fail).

## Tests that had been loosened

| test | what it had come to allow | now |
| --- | --- | --- |
| `a_huge_object_in_the_archive_is_replaced_unread` | four starts, since the scrub's shares overlapped | The shares were mended later, so one start again. 32 runs of 32 pass |
| `empty_machines_restore_the_state_between_the_dry_run_and_the_recovery` | a second restore on two machines of three | On none. It fails if the early state is thrown away |
| `a_spare_takes_a_lost_replicas_place_and_the_operators_file_says_so` | either of two spares, rightly. But nothing then required the warm one | `warm_spares_are_seated_before_one_whose_disk_is_empty`, which fails without that rule |

## Tests that did not notice

| test | what it survived |
| --- | --- |
| `a_recovery_just_after_the_leader_was_replaced_is_signed`, on processes | 0.2.0, and the removal of `VotersLogIsPreferred`, each 3 runs of 3. The model and the simulation catch that removal. |
| `a_file_far_longer_than_its_name_allows_is_not_read`, `a_huge_object_in_the_archive_is_replaced_unread` | The removal of `SegmentCopy::check_length`. Their files end in zeros, so a missing trailer refuses them first. The test with a sound trailer catches it. |
| all 62 in `crates/history/tests` | The removal of the note after an upload, or of the limit on what is dropped to the newest known upload. No test shows that either is needed. |

## In both a model and the simulation

Each model takes its own safeguards out, and requires a counterexample. For going back, the dead branch, the replaced leader
and the removed replica the story does so too, and both were run. The other models were only read.

| fault | model | simulation |
| --- | --- | --- |
| An image's token | `an_image_with_a_token_never_revives_an_identity_that_a_recovery_ended` | `an_image_of_a_stopped_replica_does_not_revive_an_identity_that_a_recovery_ended` |
| Good disks return | `a_disk_that_returns_after_a_recovery_tells_of_every_loss_that_was_not_accepted` | `good_disks_that_return_after_a_recovery_raise_an_alarm_and_keep_what_it_lost` |
| A clone in the archive | `a_clones_history_in_the_archive_gives_way_to_a_real_disk` | The same name |
| Going back | `going_back_to_an_earlier_certificate_records_the_loss_from_where_its_successor_left` | The same name |
| A dead branch with a higher epoch | `a_dead_branch_with_a_higher_epoch_does_not_make_the_newest_certificate_stale` | The same name |
| A plan for a future version | `a_plan_lapses_with_its_version_and_a_backup_drops_nothing_in_silence` | `a_plan_for_a_version_to_come_stops_no_replica` |
| A used approval | `a_thief_of_the_retired_keys_three_replicas_and_an_operator_leads_nobody_away` | `a_used_approval_shuts_out_no_replica_that_missed_the_opening` |
| An interrupted recovery | `a_run_that_dies_anywhere_before_a_disk_is_lost_is_still_followed` | `a_record_whose_disks_are_then_emptied_is_still_signed_and_followed` |
| A replaced leader | `a_recovery_just_after_the_leader_was_replaced_is_followed` | `a_recovery_at_any_moment_of_the_leaders_replacement_is_signed` |
| A removed replica's veto | `a_removed_replica_that_turns_the_key_away_has_no_veto` | `a_removed_replica_that_still_runs_has_no_veto` |
