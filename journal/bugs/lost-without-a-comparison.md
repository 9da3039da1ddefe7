# A node that had compared nothing passed for one that had lost nothing

**Found by** a model, testing the operator's tools.

**How it showed.** A mirror returned with the only copy of some acknowledged payments, and ran with the new certificate. `kedge lost`
listed none of them, and exited 0.

| when | cause | fix |
| --- | --- | --- |
| It could not rejoin: the service had moved, or no longer listed it. A replica did the same | A node notes only what it finds lost, so no note meant both "nothing" and "not looked" | The note `uncompared` names the logs that wait. `kedge lost` exits 1 while one does, and names `--after` |
| Every disk had been rolled back, had paid more than it lost, and was recovered | A mirror judged by the links alone, and this one ended beyond its log. It would later have deleted the file as archived | It asks the replicas for each root, as a replica that was left out does (`mirror/src/reconcile.rs`) |
| It had moved a forked log aside | That has no note of a branch, since nobody knows where it parted | `set-aside/forked` makes the command exit 1 |
| The operators had gone back behind two recoveries. The mirror then **deleted** the payments as archived | An abandoned identity was known only by a link of the same epoch | A log of a later epoch counts too, unless it descends from the newest link |

A model that attacked this found two more. The advice for a forked mirror named `--nothing-kept`, which then called the living payments on
that disk `lost` too; there every row is now `may_be_kept`. And with no recovery at all, a mirror that came back from a snapshot never looked at
what lay before its gap, and deleted it as archived. Before it deletes anything after a start, it now asks about the end of each such stretch.

**What remains.** A replica with a log from behind two abandoned recoveries takes the new certificate for a stale one. It compares
nothing, so the command needs `--after` there. If the new history has a hole where a mirror's log ends, the mirror [keeps that
log](mirror-deleted-the-uncompared.md), and the command goes on exiting 1.

**Cost.** Two small synced notes on a node that starts with an ended identity's log, and usually one proof from a replica. A mirror reads its log once after each start. For a second
or so after a mirror rejoins, `kedge lost` exits 1.

**Tests.** `field/losses/test_lost_uncompared.py`.

## Three small ones, by the same model

| how it showed | fix | test |
| --- | --- | --- |
| `audit` took an emptied notice, or an emptied `mirrors`, for a stranger's file | It knows those names | `field/backups/test_verdicts.py` |
| `audit --since` a seqno beyond the ledger's end said nothing of that | It warns | the same |
| The table and CSV of `kedge lost` did not name a frozen account | The columns `id` and `frozen` | `field/losses/test_lost.py` |

## More verdicts, found by a model testing the operator's tools

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| With `--nothing-kept`, a deposed leader's request was `lost`, with exit 0, although it had been sent again and settled | The operator's word is about seqnos, and that log had parted from the ledger before the one given | The word counts only for a log that is committed so far | `field/losses/test_lost_resent.py` |
| With `--after`, a mirror that lacked its newest file listed 1,000 of 1,302, with exit 0 | Only a replica's note of its reach was read | So is a mirror's `commit` | `field/losses/test_lost_on_mirrors.py` |
| With `--after`, a log that a rollback had parted from the ledger earlier listed 500 of 1,000, with exit 0 | The link's other root was not remarked on | It is named | `field/losses/test_lost_resent.py` |

Such a log that ends before the loss has [its own entry](lost-before-the-loss.md).
