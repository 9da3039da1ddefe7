# A mirror's ledger

## The problem

A mirror wrote open segments by code of its own, saved "bases" under them, and reconciled them with the replicas. Ten
known bugs lay in those 1,300 lines. Five were still open, and three had one cause: a log that is only ever fed has a gap
wherever the mirror was away, and never has an epoch's last segment, whose final entries no feed carries.

## Options

These were weighed, and only the last was built.

| option | verdict |
| --- | --- |
| Mend the private log | It would need sealing, fetching and scrubbing, all of which `local` has. |
| Mirrors store nothing | Right with keepers, and what they now do there. Without keepers it breaks the promise that one mirror brings back what it executed. |
| Answer reads from `LocalLedger`'s state | One state instead of two. But a full or failed disk would then stop reads, and a recovery would cost each mirror its books. |
| **A keeper's ledger beside the books, fed like a child** | It executes each block again, and holds a second state. Only a service without keepers pays that. |

The ledger never reopens its old log. It begins at the first segment that the books enter, and the upkeep fetches what lies
before. So a restart, a recovery, a rollback, rot and an upgrade from 0.4.0 are one path, and there is no converter.

A recovery used to put a mirror's log in front of the one that it restored, which could not cross an identity. It now copies
sealed files that lie under the anchor's root.

## Finding the service

Keepers can tell only a mirror that knows of them. One with an empty disk and a certificate from before the keepers does not. So the
leader calls its mirrors with or without keepers. A call carries a lineage, which proves itself.

## What failed

- A mirror fetches an epoch's last segment in the background. Under load, the replicas were lost 1.7 s after a recovery, before it
  had. `service.opening/` held that segment, but was handed in only for a hole that the search had seen, and holes had moved to the
  rehearsal. Any hole now brings it in, and the test deletes that segment from the mirror.
- The ledger first began at the newest segment that the books had entered. Under load they passed three while the last identity's
  ledger closed, and a disaster just then lost 500 payments that the mirror had shown. It now begins at the round's first.
- Tests made holes by stopping a mirror. It now fills those, so they give it a budget of one byte.
