# The last resort opens with new keepers

## The problem

With three of five keepers gone, the only way on reopened the service with no keepers, and turned `recover_after` off without a word. That
led back into the second way of doing everything, which is to be deleted. A model, following the manual, also found that its dry run called
sound disks "rolled back" in 11 runs of 20 under load. It counted disks and their pledges, although it recorded a loss anyway.

An import had the same shape and two faults: its keepers counted before they held the history, and `cluster up --from` never started them.

## Options

| question | options | choice |
| --- | --- | --- |
| Where does a plan name its keepers? | A new field; their keys among `supersedes`; entries among `sites` | `sites`. Every released verifier must compute the plan's hash, so no field can be added. A later plan must supersede all that an earlier one did, so it would have named both plans' keepers. |
| What is an empty keeper? | One with no ledger; one that is not whole | Not whole. An emptied keeper copies the ledger from a survivor within a second, so the first test would have been a race. |
| What becomes of the surviving minority? | They join the new list; they stay behind | They stay behind, fenced. If operators could move a keeper that vouches for payments, they could lead all five to a history without those. The price: of three keepers, two lost and one surviving make only two new ones. |
| When do the new keepers get the history? | Before the opening; after it, with the command waiting | After. Before would keep payments closed while terabytes are copied. Until then the old disks still exist, and the command tells the operator to keep them. |
| How does format 1, 2 or 3 get keepers? | An opening of three blocks; a bridge identity | The bridge. See below. |
| What does a rerun do? | Always one more last resort; finish what was published | Finish it. The other raced with the keepers' waking: it could fence a service whose keepers had just ceased to be empty, and name them again. |

## What failed on paper

The plan was an opening of three blocks: the endorsement, the upgrade, and the keepers. Two released rules forbid it. An upgrade closes its
segment, since a segment has one format, and a block of term 0 never closes one. And the third block would need an approval of its own, unless
the first lowered `operators_needed` to 1. The bridge needs no new rule. It ends in format 5, so it also serves an import of format 4 whose file has that format's settings. It costs two more restores
and a second recorded loss, once in a ledger's life.

A keeper's `HasHistory` could not serve for the wait. It was true as soon as no other keeper had more, which is at once when all are new.

Keepers took themselves for founders only if their list differed from the parent's. Five emptied keepers that came back under their own keys
would never have woken. They now go by whether the opening adds each of them.

## What is left

The count of disks still decides whether one operator must repeat the seqno with `--accept-loss-after`. Nothing that is recorded rests on it.
A rerun after a kill between the record and the publication records a second possible loss, of nothing, only if it is run from another folder.

The test for the "rolled back" disks passes on 0.5.0 too, in 14 runs of 14, so it does not show that fault.

A tester found two ways for the old service to pay beside the new one, when its replicas had been off. A plain recovery from an old `office/`
reopened replicas that the notice had stopped: it now hears the archive first. And an unattended recovery, made while the archive was out of
reach, outlived the notice, which names only its parent: a replica now also reads the notices about the identities that it continues.
