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
| "Link", "reach" and "rotation" were explained only for maintainers, or nowhere | one page of [words](../docs/words.md) |

It also found these in the program. The first three were mended, and then tried again the same way; the fourth now
says that it lists only what the bank sent.

- Told to go back to the earlier certificate, a dry run offered a loss after seqno 101, and did not say that both
  mirrors were at 589 under the later one.
- With `banks_follow = "approved"`, root on the replicas could not replace lost operators.
- A drill's plan told its signers that it would end the identity, and that they attested the other replicas dead.
- `kedge lost --bank` said "none of it is that bank's" to the payee of every lost payment.
