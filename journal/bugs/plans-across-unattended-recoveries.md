# Approved plans were misjudged across an unattended recovery

**Found by** a model, testing unattended recovery.

| how it showed | cause | fix |
| --- | --- | --- |
| A plan from before an unattended recovery was interrupted after its record. Each rerun fenced the keepers, and was refused. | A node let a plan go through an unopened successor only if it had a fence on the very identity that the plan names. | A fence on any identity that continues that one will do. |
| One operator fenced an unopened unattended successor with a plan that was used long ago. Payments stayed stopped. | Such an opening moves no version, so that plan was still the last, as if it had made this identity. | No plan goes through an identity that started by itself, unless that continues the plan's own. The command refuses before its fence. |

**Cost.** If the nodes recover an operators' unopened successor, and theirs does not open either, the operators need a new plan.

**Test.** `field/unattended/test_operators.py`.
