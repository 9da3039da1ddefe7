# The promises of 0.6.0, checked from outside

A model that wrote none of the code listed the promises afresh, compared them with those of 0.5.0, and judged a record of clients' requests by them.
**It found no lost, doubled, forged or misread payment.** One check of progress failed once. One promise is clearly weaker than in 0.5.0: signed writes need most clocks about right.

## What is promised

These come from the project's requirements, the README, `promises.md`, `security.md`, `business-day.md` and `upgrading.md`. The counts are for the six runs on 9c8345bc, which has all of the release's product code.

| promise | beside 0.5.0 | what was judged |
| --- | --- | --- |
| An acknowledged transaction survives every recovery, in order, with every replica gone and two keepers down | the same | 267,898 payments |
| A snapshot is used only if it verifies. Damage to it or its sidecar costs only time | the same | 1,729 damaged files; 6 recoveries onto clean machines by the oldest snapshot, a full replay or whatever verified |
| A 503 is never applied. Reads show all that was acknowledged, at mirrors too | the same | 40,613 reads, 11,188 of them at mirrors |
| An id, or a channel's number, pays once | the same | 38,792 repeats; 1,267 old orders sent again byte for byte |
| A hold ends once, a group is whole, a payment is returned once, and times never decrease | the same | 12,856 holds, 6,877 groups, 1,405 returns |
| The service pays again by itself. Such a recovery loses nothing and changes only who votes | the same | 44 recoveries, 11 of them by hand |
| Banks follow by themselves, and halt at a possible loss | the same | the Python clients of both releases, `kedge pay`, and 45,067 answers of the gateway |
| With every disk lost, the archive has all that is older than 15 s | the same | one such loss took the last 1.9 s, and all three banks' folders halted |
| A revoked key stays out, and a bank sees no payment between others | nearly the same | 4,136 attempts; 3 keys revoked while they paid |
| An upgrade stops no payment, and keeps receipts and banks' programs working | the same | 4 upgrades of 17 nodes. One began without keepers, and the new program changed no byte of that node |
| Nothing stands that its author did not sign | new | the author of 272,584 leaves; 2,804 writes with no order, or a changed, foreign or untimely one, all refused |
| No operator's change works twice, or after a later one | new | 1,549 old signed changes sent again |
| A receipt proves its author, and `audit` counts every order | new | 3,541 receipts by a verifier of its own, 240 by `kedge verify` with their chains; 12 audits, whose counts equalled the ledger's orders |
| Each date closes once and on time, its closing is the sum of its transactions, and a bank gets only its own | new | 34 closings, added up from the listed transactions; 2,183 readings of them; 12 leaps of all clocks to a day's end or days beyond |

## What is weaker than in 0.5.0

| what | 0.5.0 | 0.6.0 |
| --- | --- | --- |
| Wrong clocks, tried on a5ee8088 | Payments went on with the replicas 15 minutes slow, and with three keepers an hour slow | Where signatures are required, every write got `order_untimely` in both cases, and with all nodes an hour fast. Writes were taken again once the slow clocks were set. Only the keepers' case raised an alarm |
| A change of keepers | Payments flowed, under one certificate | It is a recovery: a short pause and a new certificate, so saved receipts need their chain |
| What a payee learns | Nothing of the payer's other payments | How many items the payer's request had |
| Single payments that cannot share an order | 30,000 a second | About 13,000, by the project's own measurement |

Each follows from a decision, and the manual now states each. No promise about what survives is weaker.

## Method

The checking code is outside the project. It signs orders and verifies receipts by `docs/formats/`, with none of Kedge's code.

The service is what `kedge init` makes for real machines: 7 replicas, 3 spares, 5 keepers and 2 mirrors, signatures required of all, two of three operators, and `recover_after = "1s"`. All ran on one machine, in a network namespace.
Each node had two ext4 file systems on loop devices, so that a power loss dropped what was not synced. A closing raced most faults.

| run | minutes | payments | recoveries | power losses |
| --- | --- | --- | --- | --- |
| an upgrade with faults between its steps, then damaged snapshots, changes of keepers, and the last resort | 9.5 | 122,097 | 21 | 23 |
| faults of 13 kinds, then the loss of every disk | 10.4 | 62,386 | 10 | 4 |
| an upgrade of a service without keepers | 1.6 | 19,008 | 3 | 2 |
| an S3 archive that is often silent, and a disk budget | 3.8 | 35,346 | 6 | 2 |
| two upgrades, then recoveries from a snapshot of 0.5.0 | 4.7 | 29,061 | 4 | 4 |

The 35 power losses hit 387 nodes in all. 77 disks were emptied, and 12 put back. The checker caught all 32 lies that were planted in a record.

The longest gap between acknowledgements was 3.3 s in an upgrade's steps, 6.2 s after a power cut, 6.1 s with every replica emptied, 12.7 s with hung disks, and 17.3 s in the failure below. The machine had 4 to 20 times more work than cores, so these are no figures.

Another test sent odd but signed requests whose ids collide, among operators' changes and restarts, to see whether keepers ever judge an honest block false. None did in 62,478 transactions with 62 kinds of outcome. Both verifiers agreed on a receipt for each of 313 shapes of leaf.

The 29 scripts that show the bugs of 0.5.0 hold. Fourteen first needed their set-up changed, since they paid unsigned, expected one operator, or started keepers after an import. The one for a half-made list of keepers was
rewritten, since keepers now change by a recovery: it kills every replica at nine moments of that change, with two keepers dead, and payments went on within 2.1 s each time.

## Finds

Each was found by a model, testing the promises.

| find | outcome |
| --- | --- |
| **Progress failed once.** For 60 s after a fault had ended, no poll found all 17 nodes well at once. Leaders changed often, and status calls timed out. Unrelated programs stalled for 20 s in the same minutes, so an overloaded machine is the likely cause. That is not proved | No other check failed in that run |
| Slow clocks stop signed writes, where the manual said that only new UUIDv7s suffer | The manual is corrected |
| After an unattended recovery, a last resort does not hand its certificate to the former replicas that stay as spares. `announce` goes by `operator.toml`, and not by the ledger. 0.5.0 has the same code | A known issue, with no test |
| `recover --snapshot` refuses a damaged file, where its help and P2 promised a full replay | Both are corrected |
| A new end of day that has passed does not close a date that was put off. A receipt of an empty request shows no author | The manual is corrected |
| In a seventh run on the same build, `audit` of a running keeper failed on one damaged sidecar. Sidecars are rewritten in place and unsynced, so a power loss or a starved thread can leave one so. The message says what to do | Left. That run's other checks held, over 65,150 payments and 19 recoveries |

Three failures on earlier builds were the rig's own, which asked for more than is promised: a recovery with two machines, one onto replicas that were cut off, and orders that were signed in the instant of a leap of all clocks.

## Not checked

- An intruder: no node lied, and no order was forged by a leader. The models, the simulation and the doctored tests cover that.
- Clones that run beside their originals, rival branches on the keepers, forged chains, imports and drills.
- Banks' reconciling after a loss, forgotten ids, time zones and summer time, and closings of more than one block.
- ISO 20022, hardware tokens and the Rust client, except through the gateway, the commands and those scripts.
- Scale and distance: the load averaged 150 payments a second, on 175 accounts, with no delay on any link.
