# Following the runbook

A model that had not read the code followed the runbook with 7 replicas and an operator's machine. Each
machine was a fresh container that booted systemd 252 and ran the sample unit: first in network
namespaces, then on eight virtual machines. Files went by `tar` and an HTTP download where the runbook
says `scp`.

The course: set up, back up, drill, empty a disk, replace a machine, lose three machines and kill the
other four, recover, recover again with one replica down, hand it the certificate, change the operator's
key, lose every disk, restore the backup, and lose the operator's key.

| what went wrong | the fix |
| --- | --- |
| `rsync` failed on a young service, which has no `snapshots/` yet | copy the directory through a filter |
| A backup restored as root could not be read by the service's user. `kedge recover` then said `unknown_identity`, quoting one of the empty replicas, which sends an operator to look for another certificate | the runbook has the commands, with `chown`; an unreadable disk is reported before empty ones, with its replica's name |
| With every disk lost, replicas show `catching_up`, for which the table said to wait | the table goes by the notes, not the state |
| With four of seven gone, the survivors said only that they were "waiting for a leader to vouch", since silent replicas are presumed healthy. This showed by accident, when one machine failed to boot | they name the silent replicas, and the way on |
| `too_few_ledgers` repeated one long sentence for each empty replica | each reason once, with its replicas |
| Nothing said to copy the unit to the machines, or to take a backup after a recovery, whose certificate opens no earlier one | both are steps |
| No way back from a lost operator's key | [a recovery replaces it](operator-keys.md) |

The earlier run, with 3 replicas as root and no systemd, had shown none of these. The second came
only from running as the unit's own user.

## Sites, ransomware and a bank's reconciliation

A model that had not read the code followed the manual of 0.3.0 from the sample `cluster.toml`: 7 replicas in three
sites, 3 spares in a fourth, 2 mirrors and an archive folder. All were processes on one machine's loopback ports, each
in a folder of its own and started by hand, so systemd, `scp`, S3 and real distances were not tried. A Python client
paid 20 times a second throughout.

The course: set up, back up, drill with approvals and a bank, lose a site, lose two, grow again, lose every replica's
and spare's disk (with the archive, and with only a backup), and lose them while one mirror was down and the other
behind. That last cost 31 payments. The three clients that had been told of them halted, `kedge lost` listed them
from the mirror that returned, and a payment file was paid again exactly once. In the other disasters the paying
client went on by itself.

Two lost sites and ransomware each take five numbered steps. For two sites those are five commands with two approvers:
a dry run, a plan, two approvals and the recovery. Ransomware adds an edit, `kedge init --add`, and a copy and a start
for each new machine.

| what went wrong | the fix |
| --- | --- |
| A bank that held only the replicas' URLs, and made no call until all of those were gone, got `unavailable` | banks get the spares' and mirrors' URLs too |
| A bank that had never called halted at a recovery that lost nothing, since it could not know its checkpoint | each calls once when it is set up |
| A bank acknowledged the loss that halted it, and was still told to undo all since an earlier one, which had cost it nothing | it acknowledges each that `kedge recoveries` lists |
| The banks' private keys stayed in `office/`, where one operator could pay with them | they are shredded once handed out |
| The sample had no archive, spares or mirrors, on which the disasters rely | it has them |
| With no archive, a backup "of any age" was refused if it was from before the last recovery | the runbook adds `service.opening/` |
| The status promised that two lost sites lose nothing, and the recovery then asked to accept a loss | sites.md says why |
| Nothing said how to use a spare for one lost machine, grow the service again, or treat a lost machine that returns | each is a step |
| "Link", "reach" and "rotation" were explained only for maintainers, or nowhere | one page of [words](../../docs/reference/words.md) |

It also found these in the program. The first three were mended, and then tried again the same way; the fourth now
says that it lists only what the bank sent.

- Told to go back to the earlier certificate, a dry run offered a loss after seqno 101, and did not say that both
  mirrors were at 589 under the later one.
- With `banks_follow = "approved"`, root on the replicas could not replace lost operators.
- A drill's plan told its signers that it would end the identity, and that they attested the other replicas dead.
- `kedge lost --bank` said "none of it is that bank's" to the payee of every lost payment.

## The whole course, on separate machines

A model that had not read the code followed the manual at 9a328e0 on 13 one-core virtual machines, in four sites 4 to 12 ms
apart: the sample's 7 replicas, 3 spares and 2 mirrors, and one machine for the operators, the banks and a SeaweedFS bucket.
The machines' own init was not systemd, so each node ran in a fresh container that booted systemd 252 and the sample unit.
Files went by HTTP where the runbook says `scp`, and the program was copied, not built. A machine was lost by killing
its container and deleting its disk. The commands were rehearsed in network namespaces and then run once from a script, so
a pause below has no person's time in it. A Python client paid up to 20 times a second, and its acknowledgements were
compared with the ledger after each stage. The ledger stayed under 1,000 transactions.

| stage | the paying bank's longest pause | acknowledged, and lost | a bank with only the old certificate |
| --- | --- | --- | --- |
| set up, back up, drill with approvals and a bank | 0.14 s | 0 | |
| lose two sites | 3.8 s | 0 | followed; one that had never called halted |
| grow to 7 replicas and 3 spares again | 0.15 s | 0 | |
| ransomware on all ten | 9.0 s | 0 | followed both recoveries, through a mirror |
| ransomware again, just after both mirrors went down | until it had reconciled | 33 | |
| upgrade another service from 0.2.0, under that release's client | 0.54 s | 0 | |
| lose two sites of that one | 4.2 s | 0 | followed; one that had not called with the new client halted |

The payer and the payee of the 33 both halted, and took the eight steps of reconciling.md with nothing else. The balance at the
last kept seqno agreed with the payer's books, a lost file paid once more and a kept one was refused, and the final balance
was the sum of all that was due. Three of the four recoveries warned `not_archived` though the bucket was up; the cause was not sought.

| disaster | numbered steps | what a person does, with two approvers |
| --- | --- | --- |
| two sites | 4 | keeps the lost machines off, and runs 4 commands: plan, approve twice, recover |
| ransomware | 5 | switches off, revokes the S3 credentials, edits one file and runs `kedge init --add`; for each of three machines, 3 copies, the credentials and 2 lines to start it; then the same 4 commands |

Passing the plan between the approvers is not counted, nor growing again: one approved plan for each replica, one for the
spares and one for `sites_needed`. Revoking the credentials was not tried.

| what the manual did not say | now |
| --- | --- |
| That the bucket must exist, how `/etc/default/kedge` is written, and that a mirror needs no credentials but a drill with `--archive` does | the set-up and the drill say so |
| That ransomware has the archive's credentials too | step 1 revokes them |
| That an approver needs the program and a certificate, and an approved drill still needs `--drill` | both are said |
| That banks need the URLs after a recovery onto new machines. A command-line bank got `unavailable` while the mirrors were down | a step afterwards |
| How to run the recovery that `status` calls due after a lost site | as for two sites |
| That an emptied mirror cannot start once all its `peers` are gone | a step afterwards, after which it opened |
| The upgrade's commands, its new unit, and that each bank must call once with the new client | upgrading.md has them |
| The sample for Prometheus had no spares or mirrors | it has them |

The rehearsal found three faults in the program. They were mended before the run above, which showed none of them.

- After ransomware the lost spares stayed listed, with their keys admitted and no warning.
- With three replicas in three sites and `sites_needed` 3, `status` said that the service survived one more failure. Stopping a follower stopped payments.
- In mid-upgrade each mirror raised an alarm that it could not keep its log, which it had yet to begin.

Tried only in the namespaces, and before those fixes: an emptied disk, a reboot, one lost site replaced by spares, the recovery that
is then due, a removed replica that systemd leaves stopped, and ransomware that took the bucket too, recovered from a backup and
the mirrors with `--without-archive`. None lost a payment.
