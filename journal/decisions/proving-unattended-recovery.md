# Checking the recovery that starts by itself

Nobody watches such a recovery, so it must be right under rivals, and must not start when it need not. The first is a matter of order, and
the second of time.

## Where each is checked

| option | why not, or why |
| --- | --- |
| Clocks in the model | Not tried. Safety may not rest on them, and the largest search has 7.1 million states without |
| **A model in which any keeper may report at any moment** | It covers every timing. Three keepers, two nodes, a roll call and the operators make 0.95 million states |
| **From every state, let one more node run alone** | It finds dead ends, such as a fence that nobody finishes, with no search for liveness |
| An hour of simulated trouble in CI | A simulated minute costs 28 s of processor time. A profile had no function above 4% |
| **Three minutes in CI, and the hour by hand** | Each run ends by losing every replica, so a service that never recovers cannot pass |

24 separate minutes, with 347 troubles, fenced no keeper. The unbroken hour has not been run to its end: it was stopped after 27 minutes
of processor time, with no failure.

The model changed no rule. It catches the removal of each of the seven new safeguards.

## What the simulation found

**A late plan lifted a later stop.** An approved change skipped preconditions, since every rival change moves the approval's version. A stop
needs no approval, and moves none. Twenty random seeds missed it, because other plans soon made the late one lapse. It was found by
reading, and a story shows it. A lift now needs its precondition. The price is that a thief who keeps stopping the bank holds the lift
back until that key is revoked. Making a stop move the version would have let any bank's key void every plan.

**Fenced nodes forgot their keepers.** A node that restarts behind a fence loads no directory, and asked the keepers in its certificate.
Once those had all been replaced, nobody finished the run. Nodes now note the newest list. The first story for this passed, since the power
failed before one spare had stored its fence.

Two other dead ends were the simulation's own: its network could not dial a URL without a key.
