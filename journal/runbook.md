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
