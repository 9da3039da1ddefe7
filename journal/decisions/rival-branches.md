# Rival branches on the keepers

**Problem.** Cloned or rolled-back replicas can leave one branch on two keepers and another on three. With two of those three down, no log had enough witnesses. The refusal advised the last resort, which
[kept the dead branch](../bugs/keepers-with-rival-tails.md#a-recovery-beside-a-dead-branch).

**Decision.** `rules::keepers::choose_by_hand`. A keeper whose log parts from a release is a witness of the log that has it. With no such release the operators take one branch, and accept a loss from the parting. The keepers record either, and stay.

| question | options | why this one |
| --- | --- | --- |
| How does a report say what is released? | New fields; reporting the rival's release as one's own end; **marks among the points that it holds** | Reports are signed, stored in a keeper's note and sent to keepers of 0.5.0, so their layout cannot change before the next format. A false end would make its keeper a holder of a log that it lacks. |
| How does a keeper on the other branch record? | It gives way as in waking; it swaps its log in place; **it restores the chosen log beside its own** | Giving way stops it counting, so the record could never be final. After a swap and a killed run, the next run finds no rival and says that nothing is lost: the command's model shows that. |
| Who may go by a release? | Any run; **only operators** | Only the service key signs one. A thief of it could give two keepers a rival "released" block, and have the third drop the last payments in an unattended run. The plain rule always goes first, and the command hears out every live keeper. |
| How do keepers learn which branch is taken? | A new field; **the first of the run's sources** | That is already the holder. With approvals, the plan's floor is the branch's end. |

**What was searched.** The keepers' model, with three and five keepers, a rollback and a second run. The command's model, with a run that dies anywhere. Two stories of the simulation, killed after each step.

**Limits.**

- Keepers of 0.5.0 give no marks and refuse such a record.
- The parting is exact within 256 blocks of the shorter branch's end, if the longer has them in memory. Otherwise the loss is dated earlier, at worst from the identity's start.
- A keeper checks the signatures of the other branch and executes it, but takes the approvals of its changes on its holder's word.
- Three branches of which none can have been released still take an accepted loss.
- A lossy successor that one keeper has recorded is finished by the next run, even if keepers have returned that could have proved the other branch.
