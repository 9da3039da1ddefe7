# One way: the nodes know only a service with keepers

## The problem

Up to 0.5.0 there were two ways to acknowledge, restart and recover. A model's reading of all 366 files in `journal/bugs` put 29 on the roll call, sites,
notices and counting disks, 18 on mirrors' ledgers, and 6 on the border between the two ways. Once a service without keepers refused to serve, its code
could no longer be reached, or tested, but every change to the engine still had to keep it right.

## What went

| what | why it could |
| --- | --- |
| A mirror's ledger: its log, sealer, upkeep, comparison and budget; the stream of segments; the feed's entry ids and heads | With keepers a mirror was a cache already. |
| Sites in a release, a read, a barrier, a token and a removal; changes that passed a leader short of sites; the unconfirmed directory | A list of keepers sets `sites_needed` to 1, and nothing can raise it then. Every such clause was constant. |
| Version 2 of the protocol, floors of time, and every other branch for a served ledger before format 4 | Only format 4 can name keepers. A drill of an older ledger upgrades with its first block. |
| Policies that replicas sign, and serving under a certificate without a roster | Keepers sign every policy, and no certificate of 0.1.0 can get keepers. |
| The wait for the archive before a roll call, and `ConfirmNoNotice` | Keepers hold the fence. The notice is still read, for a second, as it was with keepers. |

One rule became stricter. A leader with no list of keepers used to release on Raft's commit, and a poll every 250 ms stopped such an engine.
Now `rules::release` releases nothing without keepers unless the node runs a drill.

## What stays, although it was on the list

| what | why |
| --- | --- |
| `restarting/abstaining` | It also has a candidate that reaches too few keepers make way. |
| A mirror's answer to `AskSource` | It gives a last resort the banks' claims and the newest policy, shows a revoked operator's key, and leads an emptied mirror to new machines. |
| Sending each entry to every site at once | It bounds what a last resort loses with a site. |
| An approver's refusal to sign both a recovery and a change of sites or spares | The manual promises it to every service, and `approve --supersede` would go with it. |
| The status's word on replicas of 0.1.0 | Deleting it was wrong: the status then said that no payment could commit, while they paid. |
| `sites_needed` in the directory, and its `Change` | They are in the state's digest. |
| Four bytes a block in a run's preface, and `floor` in an append and its answer | A node of 0.5.0 decodes them. A mirror of 0.5.0 would see no blocks in a run without. |

## An old mirror's ledger

| option | against |
| --- | --- |
| Go on serving it to a recovery | It keeps the search among lying sources, which had the most bugs, for a service that no longer exists. |
| Compare it with the service's history, and delete what that holds, as 0.5.0 did | 470 lines, whose mistakes delete the only copy of a payment. |
| Move it to a folder of its own | The move is not atomic, and 0.5.0 could not start on the disk again. |
| **Touch nothing, raise an alarm, and read it as a backup** | A person must copy it, and later empty it. Until then that mirror saves no snapshot. |

`field/upgrades/test_old_mirrors.py` brings a service back from such a disk alone, for 0.4.0 and 0.5.0.

## What a service without keepers loses

A time that was made final in format 3 lay in a note, and a recovery carried it over. The last resort no longer does. If the new machines' clocks are
behind, it can date a payment before such a time. It records a possible loss in any case.

[These tests went](tests-that-went-with-the-second-way.md).
