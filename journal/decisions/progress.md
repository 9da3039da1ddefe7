# Payments must resume while the faults stay

**Problem.** Safety held through 134 recoveries under load, but nine schedules stopped payments until a person acted. A model, reading the code, found
eight of them. The simulation had asked for progress only once its faults were gone, and each of the nine was a wait for something that would never come.

**Decision.** A [mode of the simulation](../designs/simulation.md#faults-that-stay) picks a core that the promises call enough, and ruins the rest
for good. Waits that remain raise an alarm after ten seconds. The leader tries a recovery's first step beforehand.

## The waits

| wait | change | what was rejected |
| --- | --- | --- |
| for a node that was stopped cleanly, and never returns | Only replicas that were at work at the last pulse are remembered. Once they are back, others get 15 s. | Ending the stop as soon as a majority runs: an operator who starts seven in turn would get a recovery. |
| by two keepers that took their patching for the service's stop | A keeper notes its stop only if no majority carries on. It also forgets a stop once others have released more. | The logs alone, which say nothing in a lull. Spreading the note, which would let two keepers bar all. |
| for a withdrawal that a keeper missed | It takes one from any other keeper, as a waking one did. | Needing several to show it: only one may be left. So one keeper that lies can end the operators' precedence. |
| for a report from a keeper that nobody asked | The lists in force are no longer remembered, but read from the recent reports. | |
| for a restore, by a keeper that missed a record | It reads the opening from the others' files, and keeps its state. | A new call, which 0.5.0 lacks. Having the recovery wait for every keeper. |

The second change was wrong at first. If three keepers were stopped, and the last two 25 s later, only the third noted it, and the next start began a recovery.
A model, testing the manual's procedures, found that. A leader's call without a pulse now shows the service alive too.

## The forecast

The leader runs the unattended look with the replicas left out. Judging from the status's facts would have been a second copy of the seating rules.
Having each spare judge would leave a dead spare unreported. At first the spares tried their links afresh, and the first link to fail blamed the wrong spare,
so they now report what their pings have shown. The look cannot foresee a failure behind the fence, such as in minting.

## What the mode found

| stall | cause |
| --- | --- |
| A withdrawal never reached a keeper of the core. | The killed run had put it to rest, and a resting keeper greeted nobody. |
| A run waited 120 s. | One keeper had turned it away just before hearing of a withdrawal, and two others' disks hung. |
| No keeper ever reported. | The leader's own disk hung, in a bare majority, and it went on giving pulses. |

One more failure was the test's: three of five replicas stopped within a second, which is a planned stop.

With a fix undone, and the seeds held to the act that concerns it:

| fix undone | seeds run | stalled |
| --- | --- | --- |
| a withdrawal spreads | 16 | 3 |
| a stopped spare is forgotten | 12 | 2 |
| seats reach a majority of the keepers | 25 | none for that cause |
| keepers that are ahead behind a cut are passed over | 26 | none |
| an earlier plan is dropped | 9 | none |

The machine was overloaded, so only about 100 free seeds were run. The last three need longer runs, or faults that are aimed at them.

## A false withdrawal

A keeper took a withdrawal on one other keeper's word, so one that lied could end the operators' precedence. It takes a listed node in the wrong hands too, and keepers are trusted not to lie.

| option | verdict |
| --- | --- |
| Two keepers must show it | No: a withdrawal that three have stored may be left on one, which is within the promises. |
| The operator signs it, and keepers pass the signature on | Built. A keeper's note and its reply to a greeting have no room for it, in the layouts that 0.5.0 fixes, so it has a call of its own, and lies in `keeper-proofs`. |

A keeper checks the signature and the approvals as it would the operator's own call. Without them it takes the other's fence, less the withdrawal. So a withdrawal by the command of 0.5.0, or one that only keepers of 0.5.0 hold, does not spread, and must be repeated.
With the safeguard left out, the model finds a node that outbids the operators in 9 steps.

A model, testing withdrawals, found a plainer fault. A killed run had fenced two keepers, and the withdrawal reached the other three, which had nothing to store. The command reported success. It now refuses.

## Full and hung disks

Replicas whose disks were full or hung still answered each other, so the keepers gave them 15 s to reopen. Each now tells the keepers, who give no such time if the rest are no majority.
One run each under recorded load, on a busy machine, with seven replicas and the same faults:

| disks | before | after |
| --- | --- | --- |
| four replicas' and two keepers' fill | 16.9 s | 5.8 s |
| five replicas' and two keepers' hang | 26.7 s | 18.6 s |

The machine was busier for the second runs. What is left for hung disks is 5 s until one counts as hung, 2 s for the replicas' looks, 2 s for the keepers', and rival runs that begin meanwhile.
