# How keepers tell a disaster from a pause

## The problem

A recovery that starts by itself has 1 s to notice a disaster, and 1 s to finish. A needless one loses nothing, but it changes the
identity, and hands out a new key. An election, a rolling upgrade, a planned stop and a power cut all look like silence at first.
[The internals](../designs/keepers.md#silence) say what was built. The options were compared by counting round trips, and not timed.

## How a node learns that a recovery is due

| option | cost after the deadline | why or why not |
| --- | --- | --- |
| Nodes ask every 100 ms | up to 100 ms and half a trip, then a trip to look | Simplest, and a tenth of the time that there is |
| Keepers call the nodes | half a trip, and a handshake to each | Keepers would need a way in to the operator's machines, and must guess which still run |
| **Nodes keep a question open** | half a trip | Chosen. The connection is warm for the fence, and the answer carries the look |

A leader gives up its majority only after 1 s. If silence ran from its last pulse, losing two regions beside a live leader would cost
that second too. So a pulse says how long ago a majority last answered.

## How a report is known to be fresh

A date would compare clocks. A keeper could trust reports only while it hears nothing itself, but then one that still hears a cut-off
leader refuses the fence, and four are often needed. So each keeper issues a random number, and reports quote them all. That costs no
trip, since the numbers travel with the open questions.

## How a pause is told from a disaster

Keepers could call the replicas' roll themselves. That takes a timeout in just the case that must be quick, and shows nothing of the
links between replicas. So the replicas speak up when a silence is harmless, and a disaster is the case in which nobody does. Such a plea
can only delay a recovery.

## What failed

- A planned stop was first known only from the replicas' pleas. If the keepers are stopped first they hear none, and after the restart
  keepers and spares would take the missing replicas for lost. A keeper now notes its own clean stop too.
- A keeper that had just started judged operators by its settings, and refused one who had been listed since. It now holds the step until it knows.
- Keepers took any roster or list that the directory would. An identity's first needs no signatures, so a block could record a list for a
  made-up identity, after which no true list could follow. A block may now list only its own identity's nodes, and an opening adds just one list.
- A waking keeper tried to count only after syncing some end. One that had heard the others under an earlier identity had none, and never counted.
- A step that was overtaken by the succession put the successor's ledger to rest, for good. The simulation found it. A rest now names its identity.
