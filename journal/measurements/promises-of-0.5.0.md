# The promises that 0.5.0 adds or changes

A model that did not write the code listed these, from `README.md`, `CHANGELOG.md` and `docs/`. The list says what the manual
promises, not what has been shown to hold. Numbers are for seven replicas and five keepers. Throughout, replicas, spares and keepers
are trusted not to lie, and `docs/known-issues.md` has the admitted exceptions.

## Keepers

| promise | made in |
| --- | --- |
| A write is acknowledged only once a majority of the replicas and a majority of the keepers have synced it. | `docs/promises.md`, `docs/api.md` |
| Nothing acknowledged is lost if every replica, spare and mirror, and the archive, is destroyed, cloned or put back from an image, even with two keepers down. | `README.md`, `docs/promises.md` |
| Payments go on with two keepers slow or down. They stop with three down, or with two down and a third restarted, until one returns. | `docs/keepers.md` |
| An emptied or rolled-back keeper catches up before it counts. One at a time is survived, and one during a whole recovery. | `docs/keepers.md` |
| A recovery needs four keepers, or three that count, and no backup, archive or flag for a loss. It checks before it changes anything, and can be run again if interrupted. | `docs/runbook.md` |
| After a recovery, the old replicas and their clones can acknowledge nothing. | `docs/keepers.md` |
| Banks follow a recovery that the keepers signed by themselves, even onto machines that they never heard of. | `docs/following.md`, `CHANGELOG.md` |
| Keepers are added and replaced while banks pay. `kedge keeper add` returns once they count, and the service finishes the change if the command gives up. Clients learn each new list. | `docs/keepers.md` |
| Until the first recovery after keepers are added, the certificate does not name them, and `kedge status` asks for that recovery. | `docs/keepers.md` |
| A recovery without the keepers records a possible loss. | `docs/runbook.md` |
| `kedge init` makes no service without keepers, unless it is told to or all nodes are on loopback. | `CHANGELOG.md` |
| `kedge status` counts the keepers in the failures that the service survives. | `docs/keepers.md` |

## Unattended recovery

| promise | made in |
| --- | --- |
| With `recover_after`, enough keepers, and three listed replicas or spares that reach each other, the service reopens with nobody acting. | `docs/unattended.md` |
| Such a recovery loses nothing or does not happen, even if the old replicas were only cut off. | `docs/promises.md` |
| It seats only listed nodes, no more than were last chosen, and changes no operator, keeper or setting. | `docs/promises.md`, `docs/unattended.md` |
| Replicas that lost their seats stay listed as spares, rejoin even with empty disks, and erase the old service key. | `docs/unattended.md` |
| None starts after a clean stop, during restarts one by one, while a node is held, or while an operator's recovery is unfinished. With too few nodes or keepers, nothing is fenced. | `docs/unattended.md` |
| If the node that runs one dies, another takes over. An operator's recovery outranks it, and `--withdraw` hands that one over. | `docs/unattended.md` |
| An approved plan stays valid through it, and commands fetch the new certificate themselves. | `docs/unattended.md`, `CHANGELOG.md` |
| An alarm stays up until the service is back at full strength. | `docs/unattended.md` |

## Ids

| promise | made in |
| --- | --- |
| A bank's id pays once, from any worker, through any replica and across recoveries. A rejection uses it up too. | `docs/promises.md`, `docs/api.md` |
| A repeat with the same values gets the first result, marked `repeated`. Other values get `id_conflict`. Neither adds a payment. | `docs/api.md` |
| Each bank's ids are its own. They are compared byte for byte, except that a UUID is put in lower case. | `docs/api.md` |
| A cancellation either makes the id unusable for good, or returns the payment that came first. | `docs/api.md` |
| A look-up by id is a read like any other: it reflects all that was acknowledged, or gets a 503. | `docs/api.md` |
| A request with an id that cannot be checked just now gets a 503, and none of it is applied. | `docs/api.md` |
| A UUIDv7 dated over 10 s ahead is refused without being used up. Ids are forgotten only if the operators choose so. | `docs/api.md` |
| After an accepted loss, sending the same ids again pays only the lost ones. | `docs/api.md` |
| Channels work as before. With ids on a channel, every 200 uses the number up. | `docs/api.md` |
| `kedge pay` gives every payment an id. A file with ids can be run any number of times. One without is refused if any row was sent, until `--resume` or a new `--batch` is given. | `docs/commands.md` |
| A file that an earlier release paid is known by its rows, and `pay` stops where the ledger cannot tell. | `CHANGELOG.md`, `docs/commands.md` |
| Two copies of a file of rejected rows pay once. | `docs/commands.md` |
| `kedge audit` checks that no id was used twice. | `CHANGELOG.md` |

## Holds, groups and returns

| promise | made in |
| --- | --- |
| A hold ends exactly once: settled, released or expired. Every later decision, and every repeat of the payment, gets that ending. | `docs/promises.md`, `docs/instant-payments.md` |
| Only its decider can decide it. A confirmation in time always settles it, despite a later freeze or a lowered limit. | `docs/instant-payments.md` |
| What is held cannot be spent, and no balance changes until it settles. | `docs/instant-payments.md` |
| Deadlines go by the ledger's time, and last through restarts and recoveries. | `docs/instant-payments.md` |
| After an accepted loss, none of a decider's holds expires until it acknowledges the loss or the operators release them. One that it says had settled is settled, even if overdue. | `docs/instant-payments.md` |
| The payer's bank, the payee's and the decider can read a hold and its ending, each with a receipt. Older programs see only one settled payment. | `docs/instant-payments.md`, `CHANGELOG.md` |
| A payment that reaches the ledger after its `not_after` is rejected. | `docs/instant-payments.md` |
| An atomic request is made whole or not at all, at consecutive seqnos, with each account judged by its net change. Only the same payments in the same order repeat it. | `docs/instant-payments.md` |
| Atomic decisions settle all their holds or none, and a failure leaves the others held. | `docs/instant-payments.md` |
| A settled payment is returned at most once, between its own two accounts, and for no more than its amount. A held return that does not settle makes way for another. | `docs/instant-payments.md` |

## The ISO 20022 gateway

| promise | made in |
| --- | --- |
| It stores no messages, and a UETR is the payment's id. So any message can be sent again to any gateway, even under a new `MsgId`, and gets its present status. | `docs/iso20022.md` |
| `ACSC` means settled, `PDNG` held, and `RJCT` that no money moved. A 400 or 413 carried nothing out. Only a 503 or silence leaves doubt. | `docs/iso20022.md` |
| A UETR with other content is rejected, and the first payment stands. | `docs/iso20022.md` |
| The payee is given a message only if its UETR, agents and amount match the ledger. Any other payment is still reported. | `docs/iso20022.md` |
| Without TLS it listens only on loopback. With TLS it serves only the listed callers. | `docs/iso20022.md` |
| `kedge pay` pays nothing of a message in which any transaction is malformed. | `docs/iso20022.md` |

## `kedge apply`, and operators' changes

| promise | made in |
| --- | --- |
| One approval makes the nodes and settings match `cluster.toml`, all or none, while banks pay. | `docs/apply.md` |
| It returns once the replicas vote, the keepers count and the spares are warm. Newcomers catch up before working nodes leave. | `docs/apply.md` |
| It can be run again with the same plan. It refuses a plan for another file or state, and warns of a file that seems out of date. | `docs/apply.md` |
| It never changes a bank's, auditor's or operator's key, or lifts a stop. | `docs/apply.md` |
| A request with no precondition cannot undo a freeze, a stop, a revocation or a removal. | `docs/api.md` |
| Revoking an auditor or a mirror now needs approvals too. The ledger records each operator's request whole. | `CHANGELOG.md` |

## Stops and caps

| promise | made in |
| --- | --- |
| Any key of a bank, or any one operator, can stop it. From the answer on, its new payments, holds and returns are rejected. | `docs/controls.md` |
| A stopped bank can still repeat, be paid, decide, cancel and read. | `docs/controls.md` |
| Only the operators lift a stop, with approvals, and a later stop turns their plan back. Only an accepted loss can take a stop away otherwise. | `docs/controls.md` |
| No opening or raised limit takes a bank's total credit in a currency above its cap. An account counts with its limit, or with its debt and holds if those are more. | `docs/controls.md` |
| Changing a cap needs approvals. Lowering one changes no account and stops no payment. | `docs/controls.md` |

## The upgrade

| promise | made in |
| --- | --- |
| A service of 0.4.0 is upgraded one node at a time while payments flow, and keeps its identity. One of 0.1.0 to 0.3.0 stops once. | `docs/upgrading.md` |
| No transaction, receipt or snapshot is converted, and every sound backup stays usable. | `docs/upgrading.md` |
| Format 4 begins once every voter and listed spare is upgraded. From then on 0.4.0 is turned away. Until then, ids get a 503. | `docs/upgrading.md`, `CHANGELOG.md` |
| The new `kedge recover` works at every step. | `docs/upgrading.md` |
| A bank's client of 0.4.0 goes on paying, but halts at a recovery that keepers sign. | `docs/upgrading.md` |
| Programs that follow the earlier manual work on, except for the listed steps and breaks. | `CHANGELOG.md` |

## Without keepers

| promise | made in |
| --- | --- |
| Eleven faults are now listed as needing keepers, and are outside the promises of a service that has none. | `docs/promises.md` |
| Replicas that all restart stay closed until their archive answers. Closed replicas still upload their last payments. | `CHANGELOG.md` |
| A time for which a statement was given stays final through a recovery from the archive. | `CHANGELOG.md` |
| A mirror keeps a bounded ledger, fetches what it missed, and mends what has rotted or raises an alarm. With keepers it stores none. | `CHANGELOG.md` |
| A file that could not be read is not called damaged or missing, and no loss is offered while a bucket hides versions. | `CHANGELOG.md` |
