# What new testers tried on 0.6.0, and on the first fixes after it

Each was a model that had the brief, the promises, the known bugs and the code. They shared 32 cores with builds, at a load of 100 to 600, so their timings say little. Each find has its file under `bugs/`.

## On 04389718, with the defaults

| part | tried | found |
| --- | --- | --- |
| the record of clients' requests | 8 runs, 78 schedules of faults, 70 recoveries, of which 24 were last resorts. 71,605 payments by banks' programs, 26,421 of them in ISO 20022, and 84,796 raw ones. Wrong clocks, 1 to 3% of packets lost, 40 to 60 ms of distance, an upgrade from 0.5.0, and three break-ins that rolled replicas back. Its checker caught 12 of 12 planted lies. | Four, all after an accepted loss. Without one, nothing acknowledged was lost, doubled or misread. |
| the core | 29 relayed restores under faults, about 25 restarts beside clones, 6 last resorts beside a lying mirror, and the limits on connections. It checked only balances and liveness. | Six, in availability and false reports. |
| the operator's tools | The scrub under a false clock, seven kinds of damage under audit and refresh, plans, drills and imports. | Seven. Two stop payments by id for good. |

The record was not checked for an intruder's blocks, `--disks-intact`, S3, disk budgets, or most of the operator's promises.

Leads that nobody followed: a hold that was told RJCT read PDNG again after a loss; a decider seemed to wait for ever when its resent hold was rejected; a recovery by hand waited 30 s beside five replicas that were cut off; a cloned keeper raises no alarm; rot in `ranges/` and in the archive's `ids/` was not mended in two idle days; by reading, a drill copies neither folder.

## On abaf96df, after the fixes

| part | tried | found |
| --- | --- | --- |
| the clients and the gateway | Groups, shared folders, other spellings, bursts of reports, and notes that Rust, Python and 0.6.0 share. | Eight, of which seven were wholly or partly new with the fixes. |
| the time, the archive and the operator's folder | Random steps of clocks with kills, expiry under four set-ups, recoveries two hours ahead and behind, and four rolling upgrades. | One, new with the fixes. |
| the keepers' guard | 56 tests of recoveries beside nodes of 0.6.0, blind keepers at a fence, 1,039 honest resends, and 84 rounds of killed keepers under load. It only read the fix for forged snapshots. | Two, both new with the fixes. |

Not run: forged snapshots after epoch 0, a lying replica against real clients, a call in flight while a loss is accepted, and the clients' reaction to a real `partly_applied`.

## Tests that those testers found less strict than before

- The rolling upgrade begins from 0.6.0. Nothing upgrades from 0.5.0 under load any more.
- The tests of forgotten ids, whose clocks run thousands of times too fast, still run where nobody must sign.
- The simulation's story of one slow keeper lets the other be heard before it dies. [The dropped case](../bugs/two-slow-keepers-hold-the-time-back.md) is an expected failure.
- A part of a return with no id, resent under a new `MsgId`, gets no status, and got ACSC. Another hold under a lost, released id is released, and settled.
- The rig signs again by the ledger's time after `order_untimely`, so only tests that use the product's clients see that refusal.
