# Dry runs and drills that claimed too much

**Found by** models, reading and testing the recovery, and by the simulation.

| how it showed | cause | fix | test, in `field/` |
| --- | --- | --- | --- |
| A bank called a cut-off node, paid on through the others, and had its payments "found" | the node took its own silence for the service's end | only a call since an earlier dry run counts. `held` gives the bare comparison | `test_recovery_verdicts.py` |
| The dry run passed, and the run was refused behind its fence, every time | a backup or a replica that had missed changes wanted the approval of earlier operators | each machine reports whose approval it wants. If it cannot be done without, both refuse first and name it | the same |
| `--full-replay` on a healthy service that lacked a segment passed its dry run, and closed the service | only the restore behind the fence read old segments | their summaries are proved before it, at the cost of one more restore | `test_recoveries_open.py` |
| The same with rot inside an old segment | a summary does not show that | every segment is read and hashed before the fence, and nothing is executed | the same |
| `recover --disks-intact` was refused for a mark that showed a later commit, and advised `--disks-intact` | the advice went by the count of disks alone | where the flag was given, or a witness is beyond the disks, it offers the loss | `test_lossless_verdicts.py` |
| A run on a bare majority was killed at its record, and one replica restarted. With `--disks-intact` the dry run said that banks would follow, and they halted | every replica that answered was counted as a signer | it applies the rule by which the replicas sign | `test_recovery_verdicts.py` |
| A clean minter refused the plan's version behind the fence | its question to the witnesses was lost on a connection that had just turned it away | it asks once more | the simulation's disasters |
| A replica that joined after the backup knew of a revocation. The plan went by it, and the run brought the key back | the minter believed only nodes that the restored ledger lists | it believes the new replicas too, if enough of that ledger's operators named them. Any other such machine is refused before the fence | `test_lost_revocations.py` |
| With replicas on 0.3.0, a dead spare was reported as removed, and stayed listed | that release's minter passes over the field | it is reported as listed, with the command that removes it | `test_lost_revocations.py` |
| `rehearse` said only that files beyond a gap were damaged | it never tried what lay before the gap | it restores that as a recovery would, and names the seqno. It still fails, since payments are missing | `test_recoveries_open.py` |

The first fix [did not hold](payments-called-found.md).

Letting a stale machine take a peer's word for the operators was tried on paper. One operator with one stolen replica could then fence
the rest with no approval.

**Cost.** The first dry run of a disaster finds no bank's payments. Before a full replay, and in its dry run, one machine reads and hashes the
whole ledger. A service that runs goes on meanwhile; one that is closed stays so for that much longer.
