# Journal

Why Kedge is as it is. An entry describes the code of its day; [docs/](../docs/) describes that of today.
`scripts/index-journal` prints this page.

## Designs

- [The HTTPS API, case by case](designs/api.md)
- [The archive and the upkeep of history](designs/archive.md)
- [The books](designs/books.md)
- [The black-box checker](designs/checker.md)
- [Consensus](designs/consensus.md)
- [Fuzzing](designs/fuzzing.md)
- [The ISO 20022 gateway, element by element](designs/gateway.md)
- [Reading and keeping history](designs/history.md)
- [Payment ids](designs/ids.md)
- [Inspecting a data directory](designs/inspect.md)
- [Keepers](designs/keepers.md)
- [Finding the ledger's end](designs/ledger-end.md)
- [What mirrors need, and what they cost](designs/mirror-costs.md)
- [How mirrors work](designs/mirrors.md)
- [The model](designs/model.md)
- [Backups, drills, audits and verification](designs/offline-commands.md)
- [Paying from files, case by case](designs/paying-from-files.md)
- [The reader of sealed segments](designs/reader.md)
- [Disaster recovery](designs/recovery.md)
- [Restore](designs/restore.md)
- [The simulation](designs/simulation.md)
- [Statements and past balances](designs/statements.md)
- [Succession](designs/succession.md)
- [Synthetic histories](designs/synth.md)
- [A recovery that starts by itself](designs/unattended.md)
- [The ways to a state, and to go on](designs/ways-to-a-state.md)

## Decisions

- [What keepers must check to survive a break-in](decisions/a-break-in.md)
- [A failed look-up of ids is no verdict](decisions/a-failed-look-up-is-no-verdict.md)
- [A mirror's ledger](decisions/a-mirrors-ledger.md)
- [Finding a node that has moved](decisions/addresses.md)
- [Each bank keeps its share](decisions/admission.md)
- [Several operators' approval](decisions/approvals.md)
- [Banks follow the operators' approval, if the plan's machines say that it opened](decisions/approved-succession.md)
- [A reopen asks a keeper about ids](decisions/asking-keepers-about-ids.md)
- [The black-box checker](decisions/black-box-checker.md)
- [The business day](decisions/business-day.md)
- [Keepers change by a recovery](decisions/changing-keepers.md)
- [Cheaper ids, new and old](decisions/cheaper-ids.md)
- [Choosing among the versions of a file in a locked bucket](decisions/choosing-among-versions.md)
- [A cold restore's memory and processor time](decisions/cold-restores.md)
- [The console is the status, rendered on the server](decisions/console.md)
- [Design review](decisions/design-review.md)
- [Dividing a full replay among the replicas](decisions/divided-replay.md)
- [A pass for a drill's machines](decisions/drill-pass.md)
- [Drills as guests](decisions/drills-as-guests.md)
- [The gateway honours or refuses each element that decides a payment](decisions/elements-that-move-money.md)
- [What a keeper's start does with entries beyond its pledge](decisions/entries-beyond-the-pledge.md)
- [Consecutive statements left settled payments out](decisions/final-times.md)
- [An epoch's first snapshot is written beside the sealer](decisions/first-snapshot-apart.md)
- [How callers follow the keepers](decisions/following-the-keepers.md)
- [Following a recovery under load](decisions/following-under-load.md)
- [Following a recovery](decisions/following.md)
- [The state in format 3](decisions/format-3-state.md)
- [Format 5: signed orders and the business day](decisions/format-5.md)
- [Finding the end of the ledger in untidy files](decisions/furthest-history.md)
- [A long run of the fuzzers](decisions/fuzzing.md)
- [Versions that a delete or an overwrite hides](decisions/hidden-versions.md)
- [Telling histories apart, and unread sources from empty ones](decisions/histories-by-roots.md)
- [Upkeep of history that claims only what it has read](decisions/history-upkeep.md)
- [Serving old history from files that nobody vouches for](decisions/history.md)
- [After an accepted loss, only its decider says how a hold had ended](decisions/holds-after-a-loss.md)
- [Holds: open ones are state, and endings are found like ids](decisions/holds.md)
- [A gateway with no state](decisions/iso20022-gateway.md)
- [Keepers hear each other's clocks before they take a block](decisions/keepers-agree-on-leaps.md)
- [Keepers judge before they answer](decisions/keepers-judge.md)
- [A keeper's host makes its own key](decisions/keepers-make-their-own-keys.md)
- [The keepers' rules, and their model](decisions/keepers-model.md)
- [Keepers that only append](decisions/keepers-only-append.md)
- [Keepers make an opening again, and compare](decisions/keepers-remake-an-opening.md)
- [A recovery knows its kind before it begins](decisions/kinds-of-recovery.md)
- [Two files, or two desks, taken for one](decisions/labelled-runs.md)
- [The last resort opens with new keepers](decisions/last-resort.md)
- [A review of the layout](decisions/layout-review.md)
- [A setting for replicas that are far apart](decisions/leader-timeout.md)
- [What a revocation cannot reach](decisions/limits-of-revocation.md)
- [Limits that no change can lift, and what is only assumed](decisions/limits-with-no-fix.md)
- [Running nodes from a command that does not stay](decisions/local-cluster.md)
- [Making a loss loud](decisions/loud-loss.md)
- [Messages between banks, and returns in parts](decisions/messages-between-banks.md)
- [The live feed](decisions/mirror-feed.md)
- [Spreading a snapshot: a swarm or a tree](decisions/mirror-swarm.md)
- [Mirrors as a source of a recovery, and after one](decisions/mirrors-in-a-recovery.md)
- [Modelling restarts and recovery](decisions/model.md)
- [Lost replicas reopened after a recovery that no listed node took part in](decisions/notice-of-a-recovery.md)
- [The client notes every failure, and no command does](decisions/noting-in-the-client.md)
- [Making a snapshot's age hardly matter](decisions/old-snapshots.md)
- [Back to full strength in one request](decisions/one-apply.md)
- [One fetch, from every source at once](decisions/one-fetch.md)
- [One judgement for a recovery](decisions/one-judgement.md)
- [One ledger in each node](decisions/one-ledger.md)
- [One reader of sealed segments](decisions/one-reader.md)
- [One restore for a named snapshot](decisions/one-restore.md)
- [One way: the nodes know only a service with keepers](decisions/one-way.md)
- [Who may recover a replica that is not open](decisions/operator-keys.md)
- [What an operator meant is in the ledger](decisions/operators-intent.md)
- [Operators' keys in tokens](decisions/operators-keys-in-tokens.md)
- [Operators' orders, and the service's own leaves](decisions/operators-orders.md)
- [How orders travel, and who checks them](decisions/orders-in-the-service.md)
- [The pace of feeds of holds](decisions/pace-of-feeds.md)
- [Accounts in 46 bytes](decisions/packed-accounts.md)
- [The leader compresses each block once](decisions/packed-entries.md)
- [`kedge pay` on payment ids](decisions/paying-by-id.md)
- [Payment files that come twice](decisions/payment-files.md)
- [Payment ids: a check before execution, and runs that the ledger vouches for](decisions/payment-ids.md)
- [Old history after a reopen, and payments before reads](decisions/payments-first.md)
- [Where a peer's rights come from](decisions/peer-rights.md)
- [Coming back from a planned stop](decisions/planned-stops.md)
- [Two rolled-back disks still lost payments in a roll call](decisions/pledges.md)
- [Payments must resume while the faults stay](decisions/progress.md)
- [Checking the recovery that starts by itself](decisions/proving-unattended-recovery.md)
- [Where a Python bank lost time after a recovery](decisions/python-after-a-recovery.md)
- [CI took 45 minutes, and mostly waited](decisions/quicker-ci.md)
- [Snapshots that the log does not notice](decisions/quiet-snapshots.md)
- [Raft from a library, with the ledger as its log](decisions/raft-library.md)
- [How banks read holds](decisions/reading-holds.md)
- [The form of receipts and chains](decisions/receipts.md)
- [The recover command as a state machine](decisions/recover-machine.md)
- [Who does the work in a recovery](decisions/recovery-protocol.md)
- [A recovery through keepers](decisions/recovery-through-keepers.md)
- [Replicas left too soon, and nodes that had left kept too much](decisions/removals.md)
- [The restore's side of the slices](decisions/reopening-by-slices.md)
- [Rolled-back disks reopened the voters that they remembered](decisions/replaced-voters.md)
- [How keepers tell a disaster from a pause](decisions/reporting-silence.md)
- [Rival branches on the keepers](decisions/rival-branches.md)
- [Restarted keepers settle rival last blocks by what they held while they counted](decisions/rival-last-blocks.md)
- [The roll call is an election with one more vote](decisions/roll-call.md)
- [The round trips of a recovery](decisions/round-trips-of-a-recovery.md)
- [Following the runbook](decisions/runbook.md)
- [A salt and a time in each leaf](decisions/salts-and-times.md)
- [A recovery's searches, and the restore that a dry run begins](decisions/searches-in-one-round-trip.md)
- [Seeding mirrors without a copy of the balances](decisions/seeding.md)
- [Segments that outgrew their readers](decisions/segment-bounds.md)
- [Calls that share an order](decisions/shared-orders.md)
- [Making a reopened service whole](decisions/sharing-the-verifying.md)
- [A client signs by the ledger's time where that cannot pay twice](decisions/signing-by-the-ledgers-time.md)
- [How clients sign](decisions/signing-clients.md)
- [What random disasters and lasting faults found](decisions/simulated-disasters.md)
- [Simulating whole replicas](decisions/simulation.md)
- [Warm spares, and entries that wait for enough sites](decisions/sites-and-spares.md)
- [Snapshots: deltas on a base, not rewritten pieces](decisions/snapshot-layout.md)
- [Restoring while operators approve](decisions/staging.md)
- [Slices: the state rotates through the sealed segments](decisions/state-slices.md)
- [Statements that a false index cannot change](decisions/statements.md)
- [Tests that failed now and then](decisions/steady-tests.md)
- [A bank's stop, and caps on credit](decisions/stops-and-caps.md)
- [Replicas sign the record step, and believe nothing that the command says](decisions/succession.md)
- [The tests that went, and the promises, checked against 0.5.0](decisions/tests-that-went-checked.md)
- [End-to-end tests and checks that went with the second way](decisions/tests-that-went-end-to-end.md)
- [Process tests of recovery that went with their mechanisms](decisions/tests-that-went-recovery.md)
- [Tests that went when every service got keepers: the running service](decisions/tests-that-went-service.md)
- [Tests that left the simulation](decisions/tests-that-went-simulation.md)
- [Tests that went when every service got keepers: upgrades](decisions/tests-that-went-upgrades.md)
- [Tests that went with the counting of disks](decisions/tests-that-went-with-counting-disks.md)
- [Tests that went with the nodes' side of the second way](decisions/tests-that-went-with-the-second-way.md)
- [The manual teaches the job, and tests run it](decisions/the-manual.md)
- [Why payments stopped for 8 s after a reopening](decisions/the-pause-of-8-seconds.md)
- [A message is the recorded payment, or another, or it is unclear](decisions/three-answers-for-a-repeat.md)
- [Telling a torn end from damage](decisions/torn-or-damaged.md)
- [Who runs a recovery that nobody attends](decisions/unattended-runner.md)
- [An end that cannot be compared](decisions/unread-ends.md)
- [Uploads go in rounds](decisions/uploads-in-rounds.md)
- [What a failed read shows](decisions/what-a-failed-read-shows.md)
- [Old history takes what a link has to spare](decisions/what-a-link-has-to-spare.md)
- [What a notice cannot do](decisions/what-a-notice-cannot-do.md)
- [What no service without keepers can get right](decisions/what-needs-keepers.md)
- [Limits in the banks' pages that no client can remove](decisions/what-no-client-can-know.md)
- [Which evidence a restored state may rest on](decisions/which-evidence-counts.md)
- [Three holes in surviving a break-in](decisions/witnesses-and-acceptances.md)
- [Workers that return together](decisions/workers-that-return-together.md)

## Measurements

- [A newcomer tries the manual](measurements/a-newcomer-tries-the-manual.md)
- [500 and 1,000 mirrors](measurements/a-thousand-mirrors.md)
- [Account lookups: wait for memory in bulk](measurements/account-lookups.md)
- [The baseline](measurements/baseline.md)
- [0.5.0 beside 0.4.0](measurements/beside-0.4.0.md)
- [The checker on separate machines](measurements/checker-on-separate-machines.md)
- [A day closes under load](measurements/closing-under-load.md)
- [What signed orders cost](measurements/cost-of-signatures.md)
- [What the fixes in 0.5.0 cost](measurements/cost-of-the-fixes-in-0.5.0.md)
- [What the fixes since 0.3.0 cost](measurements/cost-of-the-fixes.md)
- [Measuring a disaster as it comes, and the default of `sites_needed`](measurements/disasters-measured.md)
- [Earlier figures: statements, feeds and single payments](measurements/earlier-figures-banks.md)
- [Earlier figures: the books and `synth`](measurements/earlier-figures-books.md)
- [Earlier figures: the checker and the simulation](measurements/earlier-figures-checker.md)
- [Earlier figures: a disaster](measurements/earlier-figures-disaster.md)
- [Earlier figures: reading history and verifying chains](measurements/earlier-figures-history.md)
- [Earlier figures: holds](measurements/earlier-figures-holds.md)
- [Earlier figures: what keepers cost](measurements/earlier-figures-keepers.md)
- [Earlier figures: payments](measurements/earlier-figures-payments.md)
- [Earlier figures: peak](measurements/earlier-figures-peak.md)
- [Earlier figures: a disaster on one machine](measurements/earlier-figures-regions.md)
- [Earlier figures: reopening](measurements/earlier-figures-reopen.md)
- [Earlier figures: restores, replays and audits on one machine](measurements/earlier-figures-replay.md)
- [Earlier figures: scale](measurements/earlier-figures-scale.md)
- [Earlier figures: what snapshots cost](measurements/earlier-figures-snapshots.md)
- [Earlier figures: restarting many mirrors at once](measurements/earlier-figures-storm.md)
- [Which tests were seen to fail](measurements/faults-seen-to-fail.md)
- [Figures of release 0.2.0 that left the manual](measurements/figures-of-0.2.0.md)
- [Figures on separate machines, before 0.3.0](measurements/figures-on-machines-before-0.3.0.md)
- [Full replay near the disk's speed](measurements/full-replay.md)
- [How much memory a mirror touches](measurements/mirror-memory.md)
- [A storm on a network whose first packets are slow](measurements/mirror-slow-paths.md)
- [Payments and the peak, as measured for release 0.1.0](measurements/payments-in-0.1.0.md)
- [The promises that 0.5.0 adds or changes](measurements/promises-of-0.5.0.md)
- [The promises of 0.6.0, checked from outside](measurements/promises-of-0.6.0.md)
- [Disasters in regions](measurements/regions.md)
- [Reopening on separate machines, step by step](measurements/reopening-measured.md)
- [Where the time goes in a reopening onto empty machines](measurements/reopening-on-capped-links.md)
- [Single payments, and feeds beside them](measurements/single-payments.md)
- [The target at 100 million accounts](measurements/target-at-100-million.md)
- [The target on separate machines](measurements/target-on-separate-machines.md)
- [What new testers tried on 0.6.0, and on the first fixes after it](measurements/testers-of-0.6.0.md)
- [Why the simulation leaves cores idle](measurements/threads-in-the-simulation.md)
- [What the first fixes after 0.6.0 cost](measurements/what-the-first-fixes-cost.md)
- [A disaster without keepers](measurements/without-keepers.md)
- [Latency and throughput of the write path](measurements/write-path.md)

## Bugs

- [A backup lacks the old ids, and does not say so](bugs/a-backup-without-the-old-ids.md)
- [A quick recovery said that a blank mirror had refused its key](bugs/a-blank-mirror-was-asked-twice.md)
- [A block too long to pass on blocked a recovery](bugs/a-block-too-long-to-pass-on.md)
- [A branch was offered although the archive was unread](bugs/a-branch-offered-without-the-archive.md)
- [A node denied its ancestors until it restarted](bugs/a-chain-that-stayed-short.md)
- [A change of keepers shuts the operators out while the archive is away](bugs/a-change-of-keepers-halts-the-office.md)
- [A copy that was cut between two open segments passed for whole](bugs/a-copy-cut-between-open-segments.md)
- [A restart kept a copy of the day's totals for every block](bugs/a-copy-of-the-days-totals-for-every-block.md)
- [A leader that was cut off from the keepers got a seat](bugs/a-cut-off-leader-was-seated.md)
- [A keeper that could not load its ledger gave a recovery nothing](bugs/a-damaged-keeper-gave-nothing.md)
- [A damaged list of ids stopped payments](bugs/a-damaged-list-of-ids.md)
- [A damaged notice counted as none](bugs/a-damaged-notice-counted-as-none.md)
- [A block that killed a keeper did so at every start](bugs/a-deadly-block-met-every-start.md)
- [A test's deleted run came back](bugs/a-deleted-run-that-came-back.md)
- [Two sites were lost just as the first keepers were listed](bugs/a-disaster-at-the-first-list.md)
- [`cluster recover --dry-run` could start an unattended recovery](bugs/a-dry-run-started-a-recovery.md)
- [A dry run said that no machine answered, after 250 ms](bugs/a-dry-run-that-heard-nobody.md)
- [One failed read erased a keeper's proofs](bugs/a-failed-read-erased-a-keepers-proofs.md)
- [A silent archive stopped every file](bugs/a-file-beside-a-silent-archive.md)
- [A first write that was sent twice](bugs/a-first-write-sent-twice.md)
- [A snapshot that only the service key had signed was used](bugs/a-forged-snapshot-was-used.md)
- [A test's mirror had no gap yet](bugs/a-gap-that-was-not-yet-there.md)
- [`kedge follow --accept` halted on the loss that it had just accepted](bugs/a-halt-after-accepting.md)
- [A halt for slow signatures](bugs/a-halt-for-slow-signatures.md)
- [A halt at attested disks left out that it could not check](bugs/a-halt-that-did-not-say.md)
- [A halt at an accepted loss hid an earlier rollback](bugs/a-halt-that-hid-a-rollback.md)
- [A hung spare held up the last resort](bugs/a-hung-spare-held-up-the-last-resort.md)
- [A test's keeper looked at the archive before it was marked](bugs/a-keeper-before-the-marker.md)
- [A keeper that could get no ledger held up each command for 100 s](bugs/a-keeper-with-no-ledger-was-waited-for.md)
- [One keeper's log stopped a recovery, although the other four agreed](bugs/a-keepers-log-that-no-other-could-get.md)
- [A rejected transfer settles in the last resort](bugs/a-kept-tail-settles-a-rejection.md)
- [A recovery through keepers passed over a loss that had stopped the service](bugs/a-known-loss-was-passed-over.md)
- [A keeper that lagged behind the disk budget was taken for a rival](bugs/a-lagging-keeper-was-taken-for-a-rival.md)
- [A mirror never leaves a parent that is 2 to 10 s late](bugs/a-late-parent-is-never-left.md)
- [One unsigned account aborted every keeper, at every start](bugs/a-leaf-that-aborted-every-keeper.md)
- [A long certificate spoilt every keeper's note](bugs/a-long-certificate-spoilt-a-keepers-note.md)
- [A long name in a change aborted each leader in turn](bugs/a-long-name-in-a-change.md)
- [A good disk that returned after a recovery did not stop the service](bugs/a-loss-across-a-recovery.md)
- [Tests dated a loss before the crash that made it](bugs/a-loss-dated-before-the-crash.md)
- [A damaged open segment hid the sealed ones before it](bugs/a-lost-end-hid-sealed-segments.md)
- [A list of ids that was cut out of one segment stopped payments by id for good](bugs/a-lost-list-of-ids-stopped-payments.md)
- [A machine followed the service in the middle of a recovery](bugs/a-machine-followed-in-mid-recovery.md)
- [A merge that could not read the archive dropped it](bugs/a-merge-without-the-archive.md)
- [Nothing showed that a mirror was ahead of its disk](bugs/a-mirror-ahead-of-its-disk.md)
- [A mirror that started first never served again](bugs/a-mirror-lost-its-replicas.md)
- [A mirror's ledger stayed closed, and its status said that all was synced](bugs/a-mirrors-ledger-stayed-closed.md)
- [A damaged snapshot under `--snapshot` stopped a recovery onto empty machines](bugs/a-named-snapshot-did-not-give-way.md)
- [A number that had been refused paid after all](bugs/a-number-that-came-back.md)
- [A payment waited behind requests for the API's description](bugs/a-payment-behind-descriptions.md)
- [An unsigned payment passed inside a signed change](bugs/a-payment-inside-a-signed-change.md)
- [A plan ahead of the keepers](bugs/a-plan-ahead-of-the-keepers.md)
- [A planned stop that never ended](bugs/a-planned-stop-that-never-ended.md)
- [A refresh overlooks rot in an earlier identity's log](bugs/a-refresh-skips-earlier-logs.md)
- [A transfer that 0.5.0 rejected is paid by this release](bugs/a-rejection-before-the-upgrade.md)
- [A change that was made was called refused](bugs/a-repeat-refused.md)
- [The rerun of a recovery calls sound new machines damaged](bugs/a-rerun-calls-new-machines-damaged.md)
- [The rerun of an older plan raced with the identity that it had published](bugs/a-rerun-raced-with-the-opening.md)
- [A rerun claimed a quorum that the first run lacked](bugs/a-reruns-grounds.md)
- [A resend after a break-in got other payments' results](bugs/a-resend-after-a-dropped-payment.md)
- [A replica that returns with its old certificate shows no loss](bugs/a-returned-replica-passes-for-empty.md)
- [A recovery believed the service key about which branch was released](bugs/a-rival-that-he-called-released.md)
- [A cursor was told of a loss that began too late](bugs/a-rollback-before-a-loss.md)
- [A seat refused every rerun of an approved recovery](bugs/a-seat-that-refused-to-open.md)
- [A segment with one rotten bit in its slice was never copied](bugs/a-segment-with-a-rotten-slice-was-never-copied.md)
- [A shorter clone noted the conflict, and was overlooked](bugs/a-shorter-clone-that-noted-the-conflict.md)
- [A silent archive held up a recovery through keepers](bugs/a-silent-archive-held-up-the-keepers-recovery.md)
- [A healthy recovery gave up a site that had only spares](bugs/a-site-of-spares.md)
- [A mirror that lies can hold a recovery up](bugs/a-slow-mirror-that-lies.md)
- [A last resort that its new keepers could not restore](bugs/a-snapshot-whose-receipt-was-lost.md)
- [After a start, the scrub leaves segments unread for two days](bugs/a-start-shortens-the-next-scrub.md)
- [A link that could not be followed kept a replica from opening](bugs/a-stray-link-stopped-a-replica.md)
- [A succession that no seat had](bugs/a-succession-that-no-seat-had.md)
- [A replica that missed the archive's move hid it](bugs/a-survivor-voided-the-move.md)
- [A loss was dated too late beside a tail that most disks held](bugs/a-tail-on-most-disks.md)
- [Flooded keepers held a block unchecked, and a payment stood twice](bugs/a-time-out-passed-a-resend.md)
- [An operator's `--accept` went with a copy of his folder](bugs/acceptance-goes-with-a-copy.md)
- [`mirror admit --all` took back a mirror that 0.4.0 had revoked](bugs/admit-all-after-an-upgrade.md)
- [The advice for an abandoned payment could pay twice](bugs/advice-for-an-abandoned-payment.md)
- [Errors whose advice paid twice](bugs/advice-that-paid-twice.md)
- [What a bank was told after the operators went back](bugs/after-going-back.md)
- [A file of agents was taken although it was cut off](bugs/agents-cut-in-a-hold.md)
- [Alarms about a loss ended too soon, or never](bugs/alarms-about-losses.md)
- [A lost return that is resent before its original is rejected for good](bugs/an-early-return-uses-its-id-up.md)
- [An emptied keeper lowered its pledge](bugs/an-emptied-keeper-lowered-its-pledge.md)
- [An id that is sent while all keepers are down holds up other payments](bugs/an-id-sent-to-silent-keepers-holds-up-the-rest.md)
- [A test's import made the Python client believe any node](bugs/an-import-changed-the-client.md)
- [A damaged pledge that was too long was never mended](bugs/an-overlong-pledge-stayed-void.md)
- [One failed read of the operators' note was called damage](bugs/an-unread-note-was-called-damaged.md)
- [An unread service key was taken for a missing one](bugs/an-unread-service-key-was-a-missing-one.md)
- [One unreadable segment in the archive ends a replica's scrub](bugs/an-unreadable-segment-ends-the-scrub.md)
- [An intruder can lower `snapshot_every` to 200,000](bugs/an-unsigned-lowering-of-snapshot-every.md)
- [An upload made the archive's folder afresh](bugs/an-upload-remade-the-archive.md)
- [Another agent's transfer was told ACSC](bugs/another-agents-transfer-was-told-settled.md)
- [Another branch's segment filled a hole](bugs/another-branchs-segment-filled-a-hole.md)
- [One call with another key halted the operator in a copy of his folder](bugs/another-key-halts-a-copied-folder.md)
- [`apply` never revoked a mirror whose URL another had taken](bugs/apply-kept-a-replaced-mirror.md)
- [`apply` returned before the spares were warm](bugs/apply-returned-before-spares-were-warm.md)
- [`apply` could not do without a site that was down](bugs/apply-with-a-site-down.md)
- [`apply` succeeded while only a removed replica had some history](bugs/apply-without-hand-over.md)
- [One `archive init` with a fast clock disabled the later ones](bugs/archive-init-and-clocks.md)
- [What an archive's upkeep took on trust](bugs/archive-mishaps.md)
- [`archive restore` took a forged run for sound](bugs/archive-restore-kept-forged-runs.md)
- [An edit of the archive gave an outsider a seat](bugs/archive-seated-an-outsider.md)
- [One attachment made a page of an inbox unreadable](bugs/attachment-spoiled-an-inbox.md)
- [An attested recovery said that banks could not follow it](bugs/attested-recovery-said-that-banks-halt.md)
- [An audit advised removing sound snapshots that it could not read](bugs/audit-advised-removing-unread-snapshots.md)
- [A backup of undone elections could not be refreshed](bugs/backup-of-undone-elections.md)
- [Refreshing a backup erased the only copy of payments](bugs/backup-refresh.md)
- [A mirror that has been taken over gives its readers any balance](bugs/balances-from-a-lying-mirror.md)
- [A bank whose last checkpoint lay in a hole was told to try again for ever](bugs/banks-in-a-hole.md)
- [Clients gave up what was still moving](bugs/banks-on-slow-links.md)
- [What a recovery found out too late, or misjudged](bugs/before-the-fence.md)
- [A bind mount passed for the missing disk](bugs/bind-mount-for-a-disk.md)
- [A node that could not start itself again died of SIGPIPE](bugs/broken-pipe-after-a-failed-start.md)
- [Listings of a bucket that were not whole](bugs/bucket-listings.md)
- [A burst of reports made all its look-ups at once](bugs/burst-of-reports-was-unbounded.md)
- [A transfer for the open business date was rejected as early](bugs/business-date-was-called-future.md)
- [A camt.053 named a time whose payments it lacked](bugs/camt053-closing-time.md)
- [A cancellation that was made is reported as not applied](bugs/cancellation-said-not-applied.md)
- [A clean stop left the last payments out of the archive](bugs/clean-stop-left-payments-unarchived.md)
- [A page until a time that had passed left payments out](bugs/clocks-heard-late.md)
- [Replicas that could not reopen kept their last payments from the archive](bugs/closed-replicas-held-back-payments.md)
- [`cluster recover` offered to lose what a stopped spare held](bugs/cluster-recover-left-sources-stopped.md)
- [A command crashed after it had done its work](bugs/command-crashed-as-it-ended.md)
- [An abandoned attempt undid the command that took it back](bugs/commands-that-sent-nothing.md)
- [The compiler let one closure overwrite the next one's argument](bugs/compiler-overwrote-an-argument.md)
- [A rotation locked the operator out](bugs/compressed-key-locked-out.md)
- [A replica kept the connections of a peer that lost power](bugs/connections-of-dead-peers.md)
- [Banks that connect in turn lock the others out](bugs/connections-taken-in-turn.md)
- [Replicas in containers wrote into each other's uploads](bugs/containers-shared-temporary-names.md)
- [A copy of the operator's folder accepted a loss for a bank](bugs/copied-folder-accepted-a-loss.md)
- [A copy of a backup that was cut in the order of its names passed the drill](bugs/copy-cut-in-name-order-passed.md)
- [The list of changes left out credit that was given when an account was opened](bugs/credit-at-an-opening-was-not-listed.md)
- [A cursor read on across a rollback of every disk](bugs/cursors-and-rollbacks.md)
- [A drill passed a copy with a cut segment before a gap](bugs/cut-before-a-gap.md)
- [A replica that reached no other was chosen to make the new key](bugs/cut-off-minter.md)
- [A rerun that was cut short listed a rejection whose retry had settled](bugs/cut-short-rerun-listed-a-stale-rejection.md)
- [A damaged segment in the archive waited for the daily scrub](bugs/damage-in-the-archive.md)
- [A damaged archive counted as agreeing with the disks](bugs/damaged-archive-agreed.md)
- [Damaged keepers woke each other](bugs/damaged-keepers-woke-each-other.md)
- [One rotted bit in a pinned snapshot cost all its pieces](bugs/damaged-pin-lost-its-pieces.md)
- [After a leap of the clocks, holds did not expire](bugs/deadlines-after-a-leap.md)
- [A node that started before its IPv6 name resolved stayed out of reach](bugs/deaf-on-a-late-ipv6-name.md)
- [A row with decomposed letters was paid twice](bugs/decomposed-letters-paid-twice.md)
- [A segment that was deleted as it was sealed stopped its replica](bugs/deleted-as-it-was-sealed.md)
- [A deployed certificate accepted a loss](bugs/deployed-certificate-accepted-a-loss.md)
- [After a hole in history, a replaced disk never said `open`](bugs/disks-after-a-hole.md)
- [A removed replica that restarted left only by chance](bugs/dismissal-by-chance.md)
- [A note of a clone made a recovery pass over the real archive](bugs/disputed-archive.md)
- [A distant desk's file never got in](bugs/distant-desks.md)
- [A drill takes a segment that is archived only as a run for a lost one](bugs/drill-misses-a-segment-in-a-run.md)
- [A test did not expect a drill to name an uncommitted end](bugs/drill-of-an-uncommitted-end.md)
- [A drill passed a backup whose segments or ids had rotted](bugs/drill-passed-rot.md)
- [One failed read let a rotten backup pass its drill](bugs/drill-skipped-its-checks-after-an-error.md)
- [A drill served the real ledger to revoked keys, and its changes edited the real files](bugs/drills-and-revoked-keys.md)
- [A disk budget dropped segments on a snapshot's name alone](bugs/dropped-on-a-snapshots-name.md)
- [A dry run offered a loss for machines that answered late](bugs/dry-run-gave-up-after-250-ms.md)
- [Dry runs and drills that claimed too much](bugs/dry-runs-that-claimed-too-much.md)
- [A transfer that was rejected as a duplicate settled after a loss](bugs/duplicate-settled-after-a-loss.md)
- [A crash at an early close left `snapshot_every` low](bugs/early-close-left-snapshots-frequent.md)
- [An emptied mirror did not find the new replicas](bugs/emptied-mirror-in-a-recovery.md)
- [After an import, empty keepers copied the whole history](bugs/empty-keepers-copied-an-imported-history.md)
- [An identity that a recovery had ended paid again](bugs/ended-identities.md)
- [The second half of a return was told ACSC, and was not paid](bugs/equal-part-was-told-settled.md)
- [The rig for wrong clocks left files in shared memory](bugs/faketime-left-its-files.md)
- [A false end of a segment dropped payments, or stopped every recovery](bugs/false-end-of-a-segment.md)
- [A false introduction strands an honest mirror](bugs/false-introductions-strand-a-mirror.md)
- [False lists of voters spoilt every keeper's log, or filled its memory](bugs/false-lists-of-voters.md)
- ["Nothing is lost", against witnesses that were not heard](bugs/false-lossless.md)
- [Statuses, drills and audits that claimed too much, or too little](bugs/false-verdicts.md)
- [A fault in its message changed a transfer's answer](bugs/fault-in-a-header.md)
- [An inbox stays at a leader that is cut off, and every hold expires unread](bugs/feed-waited-at-a-lost-leader.md)
- [Holds expired before their decider had read them](bugs/feeds-that-fall-behind.md)
- [`kedge pay --file` took 70 times its file's size](bugs/file-took-70-times-its-size.md)
- [A file's duplicate with a later date settled after a loss](bugs/files-later-duplicate-had-no-bar.md)
- [Files that were taken for others, or not known again](bugs/files-misjudged.md)
- [A revocation took only a file's first certificate](bugs/files-of-several-keys.md)
- [Files that paid twice, or left rows unpaid](bugs/files-paid-twice.md)
- [Claims of files that were not there](bugs/files-that-are-not-there.md)
- [Files that vouched for a client](bugs/files-that-vouched-for-a-client.md)
- [Finding the log without a listing](bugs/finding-the-log.md)
- [A new folder dated a loss after seqno 0](bugs/first-checkpoint-was-lost.md)
- [The operator's folder undid what the ledger had](bugs/folders-that-missed-a-change.md)
- [A change of keepers made every earlier backup unusable](bugs/following-overwrote-the-only-way-to-a-backup.md)
- [One operator could add force to an approved removal](bugs/force-added-to-a-plan.md)
- [A forced removal waited for a replica that never joined](bugs/forced-behind-a-newcomer.md)
- [A replica that was removed by force went on voting](bugs/forced-removal-waited-for-history.md)
- [A payment was called cancelled although its retry had settled](bugs/forgotten-first-try.md)
- [A forgotten id stayed used in one folder](bugs/forgotten-id-stayed-used.md)
- [A forked Python child can hang in OpenSSL](bugs/fork-beside-tls-threads.md)
- [A formula after a semicolon, and a file that is cut off](bugs/formulas-and-cut-files.md)
- [Replicas that were frozen through a recovery paid as they woke](bugs/frozen-through-a-recovery.md)
- [A full replay refused a backup whose newest snapshot had rotted](bugs/full-replay-wanted-a-snapshot.md)
- [With no snapshot, a lost segment costs all that follows it](bugs/gap-with-no-snapshot.md)
- [After a loss, a gateway barred another desk's retry](bugs/gateway-barred-a-retry.md)
- [A large message on a slow link never got its answer](bugs/gateway-gave-up-on-a-slow-link.md)
- [A gateway kept the connection of a caller that stopped reading](bugs/gateway-kept-unread-replies.md)
- [A gateway whose token was away never signs again, and says that it is healthy](bugs/gateway-never-signed-again.md)
- [A group's digest let one payee guess the other payments' ids](bugs/group-digest-gave-away-ids.md)
- [A leader took a forgotten id for used](bugs/half-forgotten-id.md)
- [Old replicas left on the strength of an archive that was known to be lost](bugs/hand-over-counted-a-lost-archive.md)
- [A removal succeeded with no history handed over](bugs/hand-overs-that-nobody-watched.md)
- [`apply` and the last resort return before the new nodes have the ids](bugs/hand-overs-without-the-ids.md)
- [Banks halted for good after a recovery was killed as it published](bugs/handed-certificate-halted-banks.md)
- [A flooded replica was taken for lost](bugs/handshakes-in-a-flood.md)
- [The answer to a held return decided another hold](bugs/held-return-named-another-hold.md)
- [A locked bucket's successor stayed hidden from an outdated certificate](bugs/hidden-successor.md)
- [A forgotten id's hold or return was taken for that of its next use](bugs/holds-of-a-reused-id.md)
- [A recovery left a hole, or was refused, although a mirror held everything](bugs/holes-that-a-mirror-could-fill.md)
- [A replica whose disk hung left reads of history unanswered](bugs/hung-disk-left-reads-unanswered.md)
- [An unattended recovery waits 15 s for keepers whose disks hang](bugs/hung-keepers-are-awaited.md)
- [Elections that a rollback undid hid later payments in the archive](bugs/idle-branch-hid-payments.md)
- [A replica showed a payment that was never made, after images had used a term again](bugs/images-used-a-term-again.md)
- [An import kept the other service's spares, mirrors and settings](bugs/import-kept-old-nodes.md)
- [An import ended before its keepers had the history](bugs/imported-history-was-not-on-the-keepers.md)
- [An inbox showed a hold that paid another bank](bugs/inbox-showed-decided-holds.md)
- [An inbox skipped payments between a bank's own accounts](bugs/inbox-skipped-own-accounts.md)
- [`init` aborted if its folder's name was not UTF-8](bugs/init-aborted-on-a-folders-name.md)
- [`inspect` said nothing of a backup that was not whole](bugs/inspect-passed-a-cut-copy.md)
- [An interrupted Python client stops paying for good](bugs/interrupted-python-client-gave-up-nodes.md)
- [A rejection that was given as JSON, or to Python, settles after a loss](bugs/json-rejection-settled-after-a-loss.md)
- [The status counted keepers that could not have helped](bugs/keepers-counted-without-history.md)
- [A recovery never heard of keepers that had just been added](bugs/keepers-known-only-to-a-mirror.md)
- [A dry run without keepers let machines read from them for good](bugs/keepers-readers-from-a-dry-run.md)
- [Keepers signed a false opening or certificate](bugs/keepers-signed-a-false-opening.md)
- [Keepers that had lost payments passed for sound](bugs/keepers-that-could-not-know.md)
- [Sound keepers that started with the newest certificate called themselves damaged](bugs/keepers-that-were-handed-a-certificate.md)
- [Keepers took one keeper's word for a record or a fence](bugs/keepers-took-each-others-word.md)
- [Under a certificate from 0.1.0, keepers were never listed](bugs/keepers-under-the-oldest-certificate.md)
- [Keepers whose disks were mounted late called them rolled back](bugs/keepers-whose-disks-were-mounted-late.md)
- [A keeper's faulty disk held up a recovery, or started one, and raised no alarm](bugs/keepers-with-faulty-disks.md)
- [Keepers that could not hold each other's ends never counted](bugs/keepers-with-rival-tails.md)
- [The newest certificate was left with no way to reopen](bugs/kept-openings.md)
- [A kept payment is refused when it is sent again as the manual says](bugs/kept-payment-refused-without-its-deadline.md)
- [Limits of a recovery that no fix removes](bugs/keys-out-of-reach.md)
- [A mistyped key took a voter's seat](bugs/keys-that-begin-alike.md)
- [A key with another role failed every recovery behind its fence](bugs/keys-with-another-role.md)
- [A killed run made the next report say that banks would not follow](bugs/killed-run-tainted-the-next-report.md)
- [A rollback of every disk gives a lane's number out again](bugs/lanes-after-a-rollback.md)
- [A recovery was lossless without the last second before a rollback](bugs/last-second-of-a-rollback.md)
- [Harm to the archive's last segment cost far more than that segment](bugs/last-segment-of-the-archive.md)
- [An archive that was slow, or whose uploads hung, raised no alarm](bugs/late-archive-raised-no-alarm.md)
- [A late request could undo an `apply` that had nothing to do](bugs/late-attempt-after-apply.md)
- [An abandoned attempt undid a freeze or a revocation](bugs/late-attempts.md)
- [An approved plan ended a freeze that came after it](bugs/late-plan-ended-a-freeze.md)
- [A snapshot that was published late hid a newer one](bugs/late-snapshot-hid-a-newer-one.md)
- [Next month's transfer was told ACSC, and was not paid](bugs/later-dates-transfer-was-told-settled.md)
- [A sound replica remembered a later term than the images](bugs/later-term-than-the-images.md)
- [Payments stopped although a healthy majority was there](bugs/leaders-that-cannot-serve.md)
- [A good disk that had lost its seat found nothing lost](bugs/left-out-good-disk.md)
- [Links that dropped large packets stopped payments, and the status said that they flowed](bugs/links-that-drop-large-packets.md)
- [A replica that was listed again erased its keys](bugs/listed-again.md)
- [The sequence that the ledger lists paid again](bugs/listed-sequences.md)
- [One bank's lists of channels held up the others' payments](bugs/lists-of-channels.md)
- [A replica whose log was cut in its opening block stayed out](bugs/log-cut-in-its-opening.md)
- [A replica whose log was overwritten at its own length went on acknowledging](bugs/log-overwritten-in-place.md)
- [`kedge payment` showed a rejection that a loss could undo](bugs/look-up-showed-an-unnoted-rejection.md)
- [The clients threw away a mirror's answer to a look-up](bugs/look-ups-at-a-mirror.md)
- [A client went on past a loss that no person had accepted](bugs/losses-that-nobody-accepted.md)
- [A lost archive hid the way back](bugs/lost-archive-hid-the-way-back.md)
- [`kedge lost --after` passed a disk that it had not compared](bugs/lost-before-the-loss.md)
- [Telling readers of an accepted loss, and paying a file once](bugs/lost-history.md)
- [`kedge lost` left out what a rollback took from the first segment](bugs/lost-in-the-first-segment.md)
- [`kedge lost` listed payments that the recovery had kept](bugs/lost-lists-what-was-kept.md)
- [`kedge lost` on a mirror listed too little, and then too much](bugs/lost-on-mirrors.md)
- [`kedge lost` passed what nobody had compared](bugs/lost-passed-the-uncompared.md)
- [A released hold settled after a loss](bugs/lost-release-settled.md)
- [A recovery without keepers left lost replicas listed](bugs/lost-replicas-outlived-the-keepers.md)
- [Lost replicas stayed listed after the recovery from ransomware](bugs/lost-replicas-stayed-as-spares.md)
- [`kedge lost` said "nothing" of a disk with lost payments](bugs/lost-says-nothing.md)
- [A lost segment let a clone beat a real disk](bugs/lost-segment-hid-a-clone.md)
- [`kedge lost` took a dead log for the living ledger](bugs/lost-twice-from-one-backup.md)
- [A node that had compared nothing passed for one that had lost nothing](bugs/lost-without-a-comparison.md)
- [An intruder's unreleased cuts kept the operators' successor closed](bugs/many-cuts-kept-the-successor-closed.md)
- [Three wrong clocks of seven dated the ledger a year ahead](bugs/minority-of-clocks.md)
- [A mirror that was ahead of the service](bugs/mirror-after-a-rollback.md)
- [A recovery dropped what a running mirror had executed](bugs/mirror-beyond-a-gap.md)
- [A mirror deleted lost payments that it had not compared](bugs/mirror-deleted-the-uncompared.md)
- [A mirror that started before rolled-back replicas waited in silence](bugs/mirror-first-after-a-rollback.md)
- [A mirror did not follow across a hole, and did not say why](bugs/mirror-in-a-hole.md)
- [A mirror's log from before the last recovery filled no gap](bugs/mirror-log-of-an-earlier-identity.md)
- [A total restart after a move stranded the mirrors](bugs/mirror-stranded-by-a-restart.md)
- [A mirror gave up its snapshot for an older one, in a disaster](bugs/mirror-traded-its-snapshot.md)
- [A mirror that turned the key away was taken for dead](bugs/mirror-turned-the-key-away.md)
- [An emptied mirror stayed away, a long query cut one off, and a busy one raised a false alarm](bugs/mirror-upkeep.md)
- [A mirror said that all was well, with a copy that no recovery could use](bugs/mirror-with-a-useless-copy.md)
- [A recall or a return that misstated its original was passed on](bugs/misstated-original-was-passed-on.md)
- [A mistyped number paid again](bugs/mistyped-numbers.md)
- [A recovery called running keepers gone](bugs/moved-keepers-called-dead.md)
- [`--snapshot` could cut the history, or close a healthy service](bugs/named-snapshot.md)
- [A bank halted at an approved recovery on attested keepers](bugs/needless-halt-at-an-attested-recovery.md)
- [Machines that were prepared in a disaster got no archive](bugs/new-machines-without-the-archive.md)
- [A checkpoint that is known to be the newest](bugs/newest-checkpoint.md)
- [After an unattended recovery, the archive and the operator's folder were not enough](bugs/no-certificate-for-an-unattended-identity.md)
- [A node that cannot start a thread exits](bugs/no-thread-ends-the-node.md)
- [A rejected file slows every later payment in its folder](bugs/notes-burden-later-payments.md)
- [A recovery said "nothing is lost" with most of the history on no disk](bugs/nothing-lost-but-the-history.md)
- ["Nothing was applied", after it was](bugs/nothing-was-applied.md)
- [Notices that ended nothing](bugs/notices-that-ended-nothing.md)
- [A lost payment's number went to a new one](bugs/numbers-after-a-loss.md)
- [An old file paid its last rows again, after another old one that began alike](bugs/old-files-alike.md)
- [An old file, whose rows had been sent since](bugs/old-files-and-their-rows.md)
- [Keepers that were only off revived an identity that the last resort had ended](bugs/old-keepers-revived-an-ended-identity.md)
- [The place that an archive had left passed a drill](bugs/old-place-passed-a-drill.md)
- [Two old runs that were not looked for](bugs/old-runs-not-looked-for.md)
- [A recovery refused the sound archive of 0.1.0](bugs/oldest-archive-called-unread.md)
- [One altered head stopped every recovery](bugs/one-altered-head-stopped-recoveries.md)
- [One block in five wrappings blocked every recovery](bugs/one-block-in-five-wrappings.md)
- [One failed read ended the watch for a notice, and an ended identity paid on](bugs/one-failed-read-ended-the-watch-for-a-notice.md)
- [One fast keeper let the ledger's time leap a year](bugs/one-fast-keeper-leapt.md)
- [One gateway, or one failed look, could say that a file was not there](bugs/one-gateway-spoke-for-all.md)
- [One operator could grant any credit, end a freeze and set `snapshot_every`](bugs/one-operator-and-accounts.md)
- [One operator could make money, with the monitoring key](bugs/one-operator-could-make-money.md)
- [One slow sync cost a sound replica its seat](bugs/one-slow-sync-cost-a-seat.md)
- [One stalled request failed an audit that had read everything](bugs/one-stall-failed-an-audit.md)
- [The opening that was handed in was swept away](bugs/opening-swept-away.md)
- [The operator's files lost updates](bugs/operators-files-lost-updates.md)
- [The operator's files, unmounted disks and harmless losses](bugs/operators-files.md)
- [A key that was revoked after a rollback stayed an operator's](bugs/operators-of-a-lost-history.md)
- [`--rejected` replaced a link](bugs/output-replaced-a-link.md)
- [An audit that a recovery overtook called sound snapshots bad](bugs/overtaken-audit.md)
- [`pay` says that another run sent its own holds](bugs/own-holds-said-to-be-anothers.md)
- [Two callers were not told the truth because their own key had changed](bugs/own-key-changed.md)
- [Half of a rejected group was saved, and settled alone](bugs/part-of-a-group-saved.md)
- [An identity that was passed over opened afterwards](bugs/passed-over-and-opened.md)
- [`kedge pay` let a duplicate settle after a loss](bugs/pay-ignores-bars.md)
- [A dry run called a bank's lost payment found](bugs/payments-called-found.md)
- [A plan from before approvals were required lists a revoked key again](bugs/plan-from-before-approvals.md)
- [Approved plans were misjudged across an unattended recovery](bugs/plans-across-unattended-recoveries.md)
- [The Python client sent a change of the directory unsigned](bugs/python-sent-directory-changes-unsigned.md)
- [Tests that had failed once, hunted and counted](bugs/rare-failures-counted.md)
- [Under steady payments a node never read its earlier entries again](bugs/read-back-followed-the-end.md)
- [A read-only folder could not read a rejection](bugs/read-only-folder-could-not-read.md)
- [A read got a 504](bugs/read-with-an-unknown-outcome.md)
- [Folders of payments that every local user could read](bugs/readable-folders.md)
- [Readers missed a loss, or were told of one that was not theirs](bugs/readers-and-losses.md)
- [Two faults of readers that stay open](bugs/readers-by-seqno.md)
- [Readers that kept room from others](bugs/readers-that-kept-the-room.md)
- [Reconciling skipped payments that a reader had yet to read](bugs/reading-on-skipped-payments.md)
- [A read was given up for the leader that had refused it](bugs/reads-given-up.md)
- [Reads of history that told, failed or cost too much](bugs/reads-of-history.md)
- [Four reads that were wrongly refused](bugs/reads-that-were-wrongly-refused.md)
- [A closed replica gave reasons that were not true](bugs/reasons-of-a-closed-status.md)
- [A recall was refused for a freeze that had ended](bugs/recall-was-refused-for-an-ended-freeze.md)
- [A recovery blamed its receipts where sound disks had fallen silent](bugs/receipts-blamed-for-silent-disks.md)
- [An auditor's `reconciled` passed over a new loss](bugs/reconciled-by-epoch.md)
- [Short of descriptors, a recovery took a running mirror for silent](bugs/recover-ran-out-of-descriptors.md)
- [Recoveries that judged too late, or by too little](bugs/recoveries-that-judged-too-late.md)
- [Smaller faults of a recovery](bugs/recovery-leftovers.md)
- [A recovery cancelled a removal that the file asked for](bugs/recovery-rewrote-deleted-tables.md)
- [With 2,000 dead mirrors, a recovery took sound replicas for dead](bugs/recovery-spun-on-many-mirrors.md)
- [A refresh went ahead where it could not compare](bugs/refresh-without-a-comparison.md)
- [A stale leader refused a change for good](bugs/refused-by-a-stale-leader.md)
- [A "final" cancellation is followed by its payment](bugs/refused-cancellation-passed-for-final.md)
- [`kedge pay` reported a rejection, and the payment then settled](bugs/refused-for-its-date-then-paid.md)
- [A group that moved nothing was told in part as settled](bugs/regrouped-member-was-told-settled.md)
- [A failed freeze looked done](bugs/rejected-accounts.md)
- [One large rejected file displaced a folder's other rejections](bugs/rejected-file-displaced-the-notes.md)
- [One rejected message makes `follow --accept` fail for good](bugs/rejected-message-stopped-the-restoring.md)
- [Rejected rows were said to have settled](bugs/rejected-rows-said-to-be-settled.md)
- [A run that did not follow on was not compared with the disks](bugs/rejected-run-was-not-compared.md)
- [A rejected transfer settled under another name of its agent](bugs/rejected-transfer-settled-under-another-name.md)
- [A transfer settled after a gateway had rejected it](bugs/rejected-transfer-settled.md)
- [Rejected tries used up the 100 parts of a return](bugs/rejected-tries-used-up-a-returns-parts.md)
- [A rejected transfer settles after a loss](bugs/rejection-lost-in-a-loss.md)
- [A run that was cut short listed rejections that it had not noted](bugs/rejections-listed-but-not-noted.md)
- [A group's rejections spelt out another bank's balance](bugs/rejections-spelt-out-a-balance.md)
- [A restarted keeper never heard of the last release](bugs/release-told-once.md)
- [A removal beside a hung disk stopped all payments](bugs/removal-beside-a-hung-disk.md)
- [Under a disk budget, a removal waited for an absent archive, with nothing to hand over](bugs/removal-waited-for-an-absent-archive.md)
- [Removed replicas kept their keys](bugs/removed-replicas-kept-their-keys.md)
- [A faithful repeat got `sequence_conflict`](bugs/repeat-with-a-forgotten-id.md)
- [Repeated evidence made an acknowledged payment unreadable](bugs/repeated-evidence.md)
- [A replacement in one request cost its site](bugs/replacement-cost-a-site.md)
- [With keepers, the replicas' keys led a bank away](bugs/replicas-keys-led-a-bank-away.md)
- [A report on a request to cancel decided the hold](bugs/report-on-a-recall-decided-a-hold.md)
- [A report said that banks would not follow, and they did](bugs/report-said-that-banks-would-not-follow.md)
- [What a killed recovery's rerun dropped, or did not say](bugs/reruns-that-dropped-history.md)
- [A channel's resend lost its first results beside a held return](bugs/resend-beside-a-held-return.md)
- [A hold settles although its decider was told that it was released](bugs/resent-hold-settled-after-its-release.md)
- [A file that 0.3.0 sent padded paid again, trimmed](bugs/respelled-files.md)
- [A settled transfer was told RJCT when it came in another spelling](bugs/respelt-transfer-was-told-rejected.md)
- [Each restart of the keepers let the time run ten minutes further ahead](bugs/restarts-ratcheted-the-time.md)
- [Restarts that closed the service](bugs/restarts-that-closed-the-service.md)
- [Keepers that were restored from backups forgot their fence](bugs/restored-keepers-forgot-their-fence.md)
- [The advice after an outage left wages unpaid](bugs/resume-advised-too-early.md)
- [After a loss, a retry went under another id](bugs/retry-lost-its-id.md)
- [A stolen key held back its own approved revocation](bugs/revocation-held-back.md)
- [A revoked mirror was fed at a total restart](bugs/revoked-mirror-at-a-restart.md)
- [A client that reached no replica believed a revoked mirror](bugs/revoked-mirrors.md)
- [A revoked operator ended a drill on new machines](bugs/revoked-operator-ended-a-drill.md)
- [A revoked key finished its requests](bugs/role-where-ordered.md)
- [No roll call succeeded on slow disks](bugs/roll-calls-on-slow-disks.md)
- [A rollback of every disk gave a revoked operator the service back](bugs/rollback-past-the-operators.md)
- [Two rolled-back disks forked the ledger with no total restart](bugs/rollbacks-without-a-restart.md)
- [A refresh did not notice rot in what it had copied](bugs/rot-in-a-backup.md)
- [Rot in a segment that was only copied stopped a recovery behind its fence](bugs/rot-in-a-segment-that-was-only-copied.md)
- [Rot beside an old file let it pay again](bugs/rot-in-an-old-file.md)
- [Rot that a restore skips was not made up from a mirror](bugs/rot-that-a-restore-skips.md)
- [The runbook's disasters, word for word](bugs/runbook-word-for-word.md)
- [A group's running balances wrapped around](bugs/running-balances-wrapped.md)
- [A search went on across a rollback of every disk](bugs/search-across-a-rollback.md)
- [A search that read the payer's five days](bugs/search-for-a-file.md)
- [An unattended recovery seated replicas that were cut off from the keepers](bugs/seated-before-its-links-were-known.md)
- [The seats of a withdrawn recovery waited for its command](bugs/seats-waited-for-a-dead-command.md)
- [A report that rejected its group settled the hold](bugs/second-group-hid-a-rejection.md)
- [A halt at a second loss hid the first](bugs/second-loss-hid-the-first.md)
- [An entry in one keeper's log stopped a recovery](bugs/seeded-alterations.md)
- [A settled transfer was answered AM05](bugs/settled-transfer-got-am05.md)
- [One message took the gateway 14 s of work](bugs/shared-parts-read-a-thousand-times.md)
- [A silent bucket holds up a recovery from a backup](bugs/silent-bucket-and-a-backup.md)
- [Payments never resumed when the site that returned was behind the leader's log](bugs/site-behind-the-leaders-log.md)
- [A recovery with a loss guessed a machine's site](bugs/sites-after-a-loss.md)
- [A client took a slow or distant node for a dead one](bugs/slow-is-not-dark.md)
- [Slow keepers weakened a recovery's grounds](bugs/slow-keepers-weakened-the-grounds.md)
- [Time limits on slow and long links](bugs/slow-links.md)
- [A payment that was never sent is left in doubt](bugs/slow-store-passes-for-a-send.md)
- [A Python bank that had slept through recoveries ran out of patience](bugs/slow-to-wake.md)
- [Three small departures from the manual](bugs/small-refusals.md)
- [Sound segments of formats 1 and 2 can be hidden](bugs/sound-segments-hidden.md)
- [The mirror that a recovery started from could not follow it](bugs/source-mirror-left-behind.md)
- [A recovery went by a file, a plan or an impression that was out of date](bugs/stale-words-in-a-recovery.md)
- [A stand-in made another payment with its id pass for settled](bugs/stand-in-hid-a-conflict.md)
- [Half of a rejected group settled after a loss](bugs/stand-ins-forgot-their-group.md)
- [After a recovery, the balances were in the archive alone](bugs/state-in-the-archive-alone.md)
- [A statement opened with an earlier balance](bugs/statement-that-began-ahead.md)
- [The status counted on a spare that had no history](bugs/status-counted-a-spare-with-no-history.md)
- [A closed replica gives its status to a key that was revoked while it was down](bugs/status-for-a-revoked-key.md)
- [`kedge status` left out an accepted loss after a stall](bugs/status-left-out-a-loss.md)
- [The status overlooked the vote of a replica that was leaving](bugs/status-overlooked-a-leaving-voter.md)
- [The status took a new node for the dead one whose URL it had](bugs/status-took-one-node-for-another.md)
- [A clean stop uploaded only 16 segments, and did not warn of the rest](bugs/stop-left-a-silent-hole.md)
- [The simulation timed a stop by the wrong clock](bugs/stop-timed-by-another-clock.md)
- [Clones that stop cleanly turn unattended recovery off](bugs/stopped-clones-end-self-recovery.md)
- [History that no replica fetched](bugs/stranded-history.md)
- [A surviving replica counted as holding the whole history](bugs/survivor-counted-as-whole.md)
- [A voter took a replica that had returned for a stranger](bugs/taken-back-behind-a-voters-back.md)
- [A replica that a roster had dropped never came back](bugs/taken-back.md)
- [Tests that raced with the service](bugs/tests-that-raced-with-the-service.md)
- [Going back behind a recovery called a sound archive unread](bugs/the-archives-reader-refused-the-fence.md)
- [The checker's timetable lost its sleeping bank](bugs/the-checkers-sleeper.md)
- [The demo ignored "0 identities"](bugs/the-demo-showed-no-dangling-branch.md)
- [A recovery seated three of seven clean machines, and ended the alarm](bugs/three-seats-after-the-spares.md)
- [With three sites, a payment could be in only one](bugs/three-sites-needed-one.md)
- [A lost segment failed searches for a time far from it](bugs/times-beside-a-lost-segment.md)
- [The checker's timetable blamed the service for three things that were right](bugs/timetable-blamed-the-service.md)
- [An image from a clean stop undid the fence of a whole site](bugs/token-undid-a-fence.md)
- [Two payments taken for one](bugs/two-payments-taken-for-one.md)
- [An atomic decision did one thing signed, and another unsigned](bugs/two-rules-for-atomic-decisions.md)
- [Two searches of one damaged archive ended differently](bugs/two-searches-ended-differently.md)
- [Two slow keepers of five hold the time back while a third is down](bugs/two-slow-keepers-hold-the-time-back.md)
- [Two users' workers in one folder lost notes](bugs/two-users-lost-notes.md)
- [A status said that nothing was unarchived, just after a payment](bugs/unarchived-said-too-early.md)
- [A recovery that had not heard the archive recorded that nothing was lost](bugs/unheard-archive-was-lossless.md)
- [Checkpoints that were never proved](bugs/unproved-checkpoints.md)
- [A recovery called unread history whole](bugs/unread-history-called-whole.md)
- [An archive that could not be read passed for one with no notice](bugs/unread-notices.md)
- [A return whose original could not be read came as a plain credit](bugs/unread-original-hid-a-return.md)
- [A pledge that could not be read was no pledge](bugs/unread-pledge.md)
- [A row was saved as due although its retry had settled](bugs/unread-retry-saved-as-due.md)
- [One unreadable id fails a gateway's other payments](bugs/unreadable-id-failed-a-gateways-other-payments.md)
- [A folder showed no rollback of the payments that it had missed](bugs/unrecorded-payments.md)
- [A machine that a recovery did not seat could not be added](bugs/unseated-and-never-added.md)
- [New replicas forgot the machine with the backup](bugs/unseated-backup-forgotten.md)
- [A loss that no link admits raised its alarm where nobody looked](bugs/unseen-loss.md)
- [Superseding a successor that no source showed lost nothing, by the record](bugs/unseen-successor-was-lossless.md)
- [A recovery sealed an altered term or format into the ledger](bugs/unsigned-bytes-were-sealed.md)
- [A statement was named before it was synced](bugs/unsynced-statement.md)
- [One operator stops payments with a plan that was never run](bugs/unused-plan-stops-payments.md)
- [Strangers and revoked mirrors were believed](bugs/unverified-nodes.md)
- [`replica add` waited for a stopped node without end](bugs/waited-for-a-stopped-newcomer.md)
- [`replica add` waited for a change that had been undone](bugs/waited-for-an-undone-change.md)
- [A held lock hung `pay` past its timeout](bugs/waits-with-no-deadline.md)
- [A long gap hid more than was said](bugs/what-a-long-gap-hides.md)
- [Every place that destroys a file, or takes "unread" for "none"](bugs/what-is-destroyed.md)
- [What a key that is not listed is told](bugs/what-strangers-are-told.md)
- [What the way back left behind](bugs/what-the-way-back-leaves.md)
- [Wrong clocks stopped every signed write, and the status said that it took payments](bugs/wrong-clocks-stopped-signed-writes.md)
