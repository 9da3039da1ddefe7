# End-to-end tests and checks that went with the second way

Every service has keepers now, so each test in `crates/kedge/tests/e2e` and each run of the checker has them. A scene about an accepted loss loses the keepers too, and
takes the last resort. A scene in which every disk goes back unnoticed puts the keepers' whole machines back as well. These went, each with its mechanism.

| test | mechanism | what states its promise now |
| --- | --- | --- |
| `counting::five_disks_of_seven_are_enough`, `four_disks_that_kept_running_are_enough`, `four_disks_that_stopped_need_the_operators_word` | counting replicas' disks | the same counts of keepers: `field/keepers/test_disasters.py`, `succession::nobody_follows_attested_disks…` |
| `fences::a_fence_whose_replica_has_restarted_since_does_not_count` | a replica's fence counted towards a recovery | the keepers' model, where a restarted keeper's report does not count |
| `sites::four_sites_need_three…`, `a_service_whose_first_payment_needs_the_spares_sites…`; the parts about `sites_needed` in `disasters::a_plan_spreads…`, `lost_spares_leave…` and `office::sites_that_were_named_later…` | `sites_needed` | none; what the status says of lost sites is in `field/membership` |
| `from_mirrors::what_only_a_restarted_mirror_holds…`, `disasters::empty_machines_get_what_the_archive_lacks…`, `a_backup_from_before_a_recovery_is_led_to…`; `kedge lost` on a mirror, in `left_behind::mirrors_follow_an_approved_loss…` | mirrors' ledgers, which a service with keepers never had | following through a mirror: `nodes::those_that_slept…`. An unread archive: `disasters::no_loss_is_named…`. The kept opening: `every_disk_lost::with_no_archive…` |
| "A recovery is due" after a replica is replaced, in `succession::the_first_certificate_leads_through_a_move…` | successions signed by replicas | none; replicas' keys lead nobody away: `succession::a_thief_of_every_retired_key…` |
| `s3::replicas_that_recover_together_read_each_section_of_the_archive_once` | replicas whose disks counted divided the archive among them. Through keepers each reads for itself: a section was read up to three times, and up to four in the last resort | empty machines still share reads while they stage, which the last test of `s3.rs` counts |
| the checker's "only mirrors are left, and one lies" | mirrors' ledgers | none |
| the checker's timetable for separate machines | It began under 0.1.0 with no keepers, and its disasters rested on `sites_needed`, on disks that count and on mirrors' ledgers | `--sites` has its disasters on one machine. **A timetable with keepers has yet to be written.** |

Three checks changed.

- A client that is given only a stranger's or a drill's address now finds the service through the keepers that its certificate names. Those tests pause the keepers meanwhile.
- After a refused `kedge cluster recover`, the keepers that it started keep running, as spares and mirrors do. The tests ask only that the replicas have stopped.
- Replacing lost operators is a last resort, so banks stop with `loss_accepted`, and no longer with `succession_invalid`.

The port found two faults of the product. Banks halted for good if the keepers restarted on the published certificate of an interrupted recovery. And a file that was
no receipt, given to `--receipts`, closed a healthy service, since keepers try receipts only behind their fence.
