# What random disasters and lasting faults found

**Found by** a model, with [the simulation](../designs/simulation.md#random-disasters), in the first 300 seeds of
disasters and 500 of faults that stay. Late writes found nothing in 300 seeds. Each was seen in the simulation; those who mended them
say in their own entries what was run on processes.

| how it showed | cause | fix |
| --- | --- | --- |
| The dry run passed, and every run refused behind its fence | a replica or a backup that had missed changes to the operators refused the fence | it is refused before the fence, and named |
| After a killed `--disks-intact` run, the dry run said that banks would follow, and the run that they would not | only the report went by the certificate that banks hold | both do |
| A clean minter refused the plan's version behind the fence | its question to the witnesses went on a connection that had just turned it away | it asks once more |
| The dry run said that banks would follow by the approvals, and none could | the lost part had lowered `operators_needed` to 1, so no approval was recorded; the dry run kept the ledger's `banks_follow` | `recorded_settings` drops it where too few are needed |
| The plan showed a new operator's key, and the ledger got the revoked one | the dry run believed the note of a replica that joined after the backup, and the minter did not | both go by one rule |
| Payments stopped for good, with four sound replicas | a leader behind a partial cut counted a follower whose disk hung | such a node counts for no majority, and refuses a ping |

The simulation met the fourth in one seed of 300. Its test on processes is in `field/recovery/test_recovery_variants.py`.

**What stays.** The first refusal says to stop the replica even if it holds the furthest history. The simulated operator puts
a backup of it on a clean machine, and starts that with `--hold`. A report can say that banks will not follow, when a replica
that was cut off then signs and they do.

## The checks, seen to fail

Each fault was put back behind a switch of its own.

| check | fault put back | how it failed |
| --- | --- | --- |
| Nothing is lost up to `after` | the loss begins at the end of a deposed leader's tail | "the ledger differs from an answer" |
| No recorded loss, none lost | planted: any one disk is enough | "the ledger ends before seqno 275" |
| A run does what its dry run said | the second, fourth and fifth above, before their fixes | "who follows", "the operators" |
| The same command opens | the first above | "it refuses behind its fence" |
| No removed replica is seated | any machine that answers may sit | "the removed r0 has a seat" |
| No revoked key is an operator's | later notes are passed over | "the revoked key … is an operator's" |
| No change is undone | no preconditions; or none that lapse within a term | "Limit was acknowledged as 0 at seqno 63, and undone" |
| Payments flow | no hand-over when cut off; none when uncalled; no patience with slow votes | "never so: payments flow", each |

**Not noticed.** 150 seeds passed with the minter judging a plan by its own ledger's version, and 100 with a copied `operator.pem`
taken for root's word. The tests in `field/` are what hold those.

**A check that checked nothing.** At first the deposed leader's partition healed as soon as it was killed. The bytes that had been
held back then arrived before any election, so its tail was committed, and 150 seeds passed without the fix. Only putting the fault back showed that.

**A wrong judge.** One seed in 500 failed after a machine that the operator had started with `--hold` lost power. The simulation started it
again without, so the last run rightly refused before its own fence, and named that step; an earlier run had got as far as sending its fence. In
just that case the operator now starts the machine on hold and makes a new plan, which must open the service. That the old plan would then do is not checked.
