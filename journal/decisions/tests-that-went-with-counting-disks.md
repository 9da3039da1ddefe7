# Tests that went with the counting of disks

[Kinds of recovery](kinds-of-recovery.md) has the decision.

| tests | why, or where the promise is now |
| --- | --- |
| the nodes' model: `recovery.rs`, `succession.rs`, `tokens.rs`, and the six searches with a recovery in them | They counted disks, or had replicas sign. `keepers_model` and the command's own model search recoveries |
| the command's model: `no_run_adopts_a_successor_that_rests_on_a_forgotten_fence`, `a_record_made_by_restarted_replicas_is_still_followed…`, `a_recovery_just_after_the_leader_was_replaced_is_followed` | Replicas confirm and sign nothing |
| the same: `no_count_of_disks_outweighs_a_mirror_with_another_root`, `a_doubt_from_before_the_last_disk_reported_refuses_nothing` | No count is weighed |
| `e2e`: `doctored::the_replicas_sign_no_shortened_history…` | `doctored/keepers.rs` |
| `e2e`: `round_trips::three_mirrors_with_the_same_open_segment…`, `forks::a_commit_point_on_a_mirror_beats…` | No mirror is read |
| `field`: `test_a_number_of_sites_that_keepers_refuse…` | The flag is gone |

The other searches of the command's model now run the last resort, with the archive where they had a mirror. Two tests in `forks.rs` lost their checks of what only mirrors did: a mirror with a gap was dropped, and one was read only beyond the archive.
