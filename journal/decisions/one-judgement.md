# One judgement for a recovery

Found by models that tested recovery, the operator's tools and the manual on 0.3.0. The tests are in
`field/`, most in `test_recorded_losses.py` and `test_recoveries_open.py`. The command's model checks the deposed leader's
tail and the mirror with another root, each with and without its safeguard.

Three causes lay behind nearly all of these. The lossless way went by the count of disks, and skipped what the lossy way
weighed. The dry run, the run and a rerun's report each worked things out again. And settings came from whatever directory
was nearest. Now `Machine::choose` takes in the witnesses, the successors and the recovered directory on both ways, and all
that is printed comes from its answer.

## What was lost, or said falsely

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A loss "after 412" hid 200 acknowledged payments below it | the end of a deposed leader's tail was taken for shared history | the loss begins at the last known commit; the tail is kept | `loss_begins_before_a_deposed_leaders_tail` |
| Going back to the earlier certificate recorded a loss after 609, not 114 | only the lost machines knew where the successor parted | the operator's folder keeps each link; with none, the loss begins where the identity did | `going_back_records_the_loss_from_where_the_successor_parted` |
| "Nothing is lost", and the run dropped 500 payments | a recorded successor was adopted unseen | it is compared with the disks and this run's flags | `abandoned_attempt_is_not_finished_over_later_payments` |
| Going back behind a successor was recorded as lossless | only a fence's record counted | lineages on machines and mirrors, and the operator's folder, count on both ways | `going_back_behind_a_successor_is_a_loss_however_many_disks_count` |
| `--floor` was ignored, and a receipt's root was never compared | checked only in the search; only the leaf was compared | both bind, by root | `floor_binds_…`, `receipt_binds_…` |
| A mirror or a counted disk held a commit that the "lossless" history lacked | mirrors were not awaited; disks were compared by seqno | every witness is compared by root, before and behind the fence | `mirror_is_heard_…`, `disks_are_compared_by_their_roots_…` |
| A rerun hid the loss and left the lost machines listed | it looked back only to the certificate in the file | a note is kept before the certificate is replaced, until a report is made | `rerun_reports_all_that_the_killed_run_did` |
| "Last kept" was above the loss | it printed the link's end | it prints `after` | the first test |
| The newest certificate was refused after a second disaster | the command waited 250 ms for the archive, and kept no opening | it waits 5 s, else keeps the opening, and hands that in unasked | `newest_certificate_recovers_…` |
| A mirror that only the ledger listed was not asked; spares from a file of their own had no archive | the operator's file was the only list | the directory's mirrors are asked; `init --add` takes the archive from `cluster.toml` | `mirror_that_the_operators_file_lacks_is_asked` |
| `--import` skipped the count of disks | nothing checked for `--from` | refused | `import_is_refused_…` |
| With one operator needed, an old plan accepted a later loss | its identity was checked only with approvals | always checked | `plan_of_an_earlier_disaster_…` |
| A clone's test payment became real | by roots its history merely went on from the real one | while the archive's conflict note stands, disks and mirrors come first, and the archive is a fork | `a_clones_payment_does_not_become_real` |
| "No acknowledged payment is missing", when 500 were | the lost replicas had lowered `sites_needed` unseen | the dry run no longer vouches for that | `sites_that_were_away_…` |

## What did not open

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| With a site down, an approved plan closed the service | the spares got the anchor only after the opening, which needed them | they get it at once; with too few sites the run refuses first | `approved_plan_opens_or_refuses_first_…` |
| No plan could run after ransomware | the plan took a mirror's or a note's version, and the minter the ledger's | the plan names the highest, and the minter takes it from a listed node or a signed policy | `plan_runs_although_…` |
| After a restart the plan had the last snapshot's sites and operators | unapplied changes were left out | they are applied to a copy of the directory | `sites_are_those_of_the_log_…` |
| Files beyond a gap made a good backup `ledger_damaged` | the furthest history was never tried before the fence | it is, and the search is repeated short of the gap | `files_beyond_a_gap_…` |
| A rerun closed its own successor | it fenced what its first run had published | under the same approvals it finishes the opening | `a_rerun_does_not_close_its_own_successor` |
| A lossless recovery dropped three replicas | the service shrank unasked | refused without `--onto`, a plan or `--disks-intact` | `lossless_recovery_drops_no_replica_unasked` |
| A revoked key became the only operator | the `operator.pem` that `init` copied counted as root's word | only a changed file or `--hold` does, with a warning | `copied_operator_file_…`, `root_replaces_the_operators_…` |
| A removed or lost machine got the new key | any machine that answered was seated | only listed ones that nobody removed, and those that never served | `replica_whose_removal_was_lost_…`, `machine_that_a_recovery_dropped_…` |
| A machine with the name of a listed spare passed the dry run, and closed the service | only the minter compared names | refused before the fence | `a_name_that_the_ledger_gives_…` |
| Spares that ransomware reached stayed listed | they were dropped only with a loss | dead spares go whenever a dead replica loses its seat | `spares_that_ransomware_reached_are_removed` |
| A folder archive that hung, or a blocked log pipe, held a fenced service closed | such calls had no limit | they run on a thread that can be left behind | `field/recovery/test_stuck_recoveries.py` |

## What the fixes broke

Found by a model that attacked them. The tests are in `field/recovery/test_kept_tails.py`.

| how it showed | cause | fix |
| --- | --- | --- |
| An approved plan was refused once its mirror was down | only the mirror knew that the spares' last block was committed | the plan's floor covers its number, and then stands in for the witness |
| A replica that joined after the backup got no seat | it had served, and the recovered directory did not list it | it is seated if it served this identity, and no roster has ever named it. The seqno in its note of the operators was tried first, but dates from its catching up |
| `kedge lost --after` called payments lost that the kept tail holds | a seqno alone cannot say how much beyond it was kept | `--recovery` compares the log with the link's root; without it, or if the log is shorter, the list says "may be lost" |
| With a conflict noted, a loss was dated from the disk's end, and not from the parting; the simulation found it | the archive had been searched without that disk | they are ranked together first |
| A number that a dry run offered was refused a moment later | more of the tail had become known to be committed | while a tail remains, a lower number is taken, and the true one recorded |
| No plan ran if only a node that joined after the backup knew the later version | the command believed it, and the minter did not | the minter believes the plan's machines; any other is refused before the fence |
| The next recovery reported the loss of a command that was killed after its opening | the note outlived an identity that served | it is then only a warning |
| After a kill, a new plan's dry run said that banks would follow | only the first plan leads them through its loss | it says that they will not |

## Costs

- A lossless recovery waits for the mirrors before its fence, 0.5 s if one is dark, and makes one more round trip to compare roots.
- A history that is found in files is restored once before the fence. The run reuses the dry run's, on the same holder.
- The command ends up to 5 s after the opening if the archive is slow. Payments flow meanwhile.
- A loss under load is recorded a few blocks earlier than before. A bank whose checkpoint the kept tail holds still follows.
- A mirror that shows a signed block which the disks lack keeps a recovery from being lossless until it is stopped.
- Each read of a folder archive and each line of the log takes a thread. Lines are dropped while the log is blocked.
- A spare that is merely down while dead replicas are replaced must be added again.
- Five messages gained a last field, which 0.3.0 passes over, and there is one new step, sent only where the recovery would refuse.

## Not taken

- Reading the archive in every lossless recovery. A planted file or a hung mount would then hold up a recovery that has its disks.
  It was [taken later](../bugs/false-lossless.md), with a limit.
- Letting the minter take any later version when a loss is accepted. A plan approved far ahead would never lapse.
