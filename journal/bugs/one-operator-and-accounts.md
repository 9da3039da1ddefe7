# One operator could grant any credit, end a freeze and set `snapshot_every`

**Found by** a model, following the manual as an operator.

**How it showed.** With two of three approvals required, one key opened an account with a limit of 9×10^18. It could also freeze and unfreeze accounts, and have a snapshot taken after each transaction.

**Cause.** Accounts and `snapshot_every` needed no approval. A cap on credit bound only the currencies for which somebody had set one.

**Fix.** Where approvals are required:

| | |
| --- | --- |
| credit | A currency with no cap allows no new credit. The greatest cap sets no limit, for operators who approve that |
| unfreezing | is a change of the directory, `unfreeze`, and is approved like any other. A late attempt undoes no newer freeze |
| `snapshot_every` | needs approvals if an operator asks. A leader still moves it to close a full segment |

Only the leader checks these, so earlier logs replay as before. Format 3 can record neither a cap nor `unfreeze`, so accounts are guarded from format 4 on.

**Why one key can still stop payments.** A freeze or a stop is for the minute in which a theft is found, when one operator may be all there is. The service sees only the key, so whatever that operator can do, its
thief can. We kept the steps that move no money, and guard those that undo them.

**Cost.** A thief's freezes take an approved plan to undo. So does a `snapshot_every` that a dying leader has left low. A service with approvals must set caps after its upgrade.

**Tests.** `field/keys/test_controls.py`, and the simulation's clerks.
