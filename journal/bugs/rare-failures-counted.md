# Tests that had failed once, hunted and counted

**Found by** CI, and by models that ran the tests under load. Another model then repeated each with `scripts/starve`, on a machine that
other work also loaded, and unevenly. "Starved" is two to five runs to a core, with 10 to 20% of all syncs held up by as much as 0.5 to 1 s.
"Before" is release 0.4.0 under today's test, and "after" a debug build.

## Those that failed in CI

| test | before, starved | after, starved | cause and fix |
| --- | --- | --- | --- |
| `callers_who_never_take_their_replies_hold_bounded_memory` | 2 of 24, as its payment timed out | 0 of 24 | [The API's description was made for each request.](a-payment-behind-descriptions.md) |
| `test_a_replica_that_crashes_between_its_answer_and_the_erasure_is_told_again` | 4 of 36, as it kept its key | 0 of 36 | [A refusal was missed on a shared connection.](dismissal-by-chance.md) |
| `test_a_replica_that_restarts_as_it_is_removed_erases_its_keys`, after a recovery | 0 of 116 | 0 of 36 | The same, going by the times and the seeds in that entry. The failure itself did not come back. |
| `a_possible_loss_waits_for_a_person_however_many_sound_recoveries_come_after_it` | 0 of 40 | 0 of 100 | Not known. |
| `test_the_refusal_of_an_unread_id_names_no_path` | 0.4.0 has no ids | 0 of 48 | Not known. |

An earlier hunt of the first gave 10 of 24, and 0 of 24 with only that fix.

**The possible loss.** Its message was not kept. Four things could have failed it, and each has been mended. None was shown to be the cause.

- 0.4.0 said that a recovery had no succession once it had been open for 5 s. A majority must now rule one out.
- The test could crash its cluster before the last commit point was signed. With that wait taken out again, it failed 0 of 100 on fast syncs. The 40 runs on 0.4.0 were without it too.
- [No roll call succeeded on slow disks](roll-calls-on-slow-disks.md), and the test needs four recoveries.
- Another test's cluster could be given the ports of nodes that were down. The harness now holds them.

**The unread id.** Its message was not kept either. It also failed 0 of 200 on fast syncs, and passed once each with the archive's syncs slowed to 50, 300 and 1,500 ms.
The rig gave its one call 5 s, though a node may search for 8 s before it refuses. A call now has 30 s.

## Those that had failed under load

| test | failures, starved | cause |
| --- | --- | --- |
| `test_a_bank_that_called_a_cut_off_node_and_paid_on_is_not_called_found` | 12 of 60, then 0 of 60 | The test's. See below. |
| `test_a_line_that_was_abandoned_does_not_make_the_disks_stale_before_any_payment` | 2 on a saturated disk; 0 of 60 in memory | Both were [roll calls on slow disks](roll-calls-on-slow-disks.md). Whether its earlier failure was one is not known. |
| `test_a_file_that_was_cut_short_last_week_is_finished_only_when_asked` | 1 on that disk; 0 of 60 in memory | The same. It replaces `test_last_weeks_run_that_was_cut_short`. |

A client whose first nodes are slow checks the others too, and sends its newest checkpoint with each question. If that thread ran after the payment, the cut-off node
heard of the payment. The dry run then rightly said that it was missing, where the test expects no word. Holding the thread back showed the same. The test now pays by plain
requests, and requires what it did before.

`test_a_mirror_lists_what_a_rollback_took_although_the_link_ends_beyond_it` had been made to wait for the recovery's snapshot, since a mirror that came sooner asked for `--after`.
It now has a second case, in which that snapshot hangs. Release 0.4.0 fails it, and today's program passed 24 of 24.

Three failures stay without a cause, since they left no log or need separate machines: the checker's `progress` there, which held in a later run; one round of
[divided replays](../decisions/divided-replay.md); and one story of [good disks that return](../decisions/steady-tests.md).

## The Rust process tests, starved

Of 388 that ran once each, five failed. Two did so every time, after recent changes: a dry run now notes its plan in the operator's folder, which that test now expects, and one machine
restored its state twice. The other three began their disaster before the service had finished a step, and now wait for it. Its answers were right each time.

| test | what came late |
| --- | --- |
| `a_backup_from_before_a_recovery_is_led_to_the_payments_that_a_mirror_took_since` | The ledger's record of the succession, by 5 s. It took the seqno after the last payment. |
| `a_bank_that_slept_through_24_approved_recoveries_catches_up_in_one_step` | The replicas' word that epoch 9 had opened, going by the bank's halt. Two of three disks were lost just then. |
| `a_record_whose_disks_are_then_lost_is_still_followed` | One of the four disks that remained was still installing the successor, so only three counted. |

## What the rigs hid

| fault | mend |
| --- | --- |
| A Rust test that failed lost its folder, as did a field test that failed in its set-up. A restart overwrote a node's log. | All are kept, and the statuses and last lines are printed. |
| A field test's calls had 5 s, and its reads and reopenings 15 s, though nothing promises that. | 30 s for an answer, and the rig's long limit for the rest. Limits that a test judges are as before, and written in the test. |
| Five tests of removals skipped themselves if the lead moved or a step was late. | Three need no fixed leader. Two set their scene again until it is right, and are judged every time. They failed 0 of 120, starved. |
| SeaweedFS's ports were free for a moment before it listened. | They are held. |
| The demo and the upgrades started clusters beside the Rust tests, which fill the machine. | They go first. |
| Without loop devices, CI passed with no power loss and no full disk. | It fails, unless told to leave them out. |
