# Succession

Every recovery changes the certificate. A bank follows by the [keepers' signatures](recovery.md#what-a-keeper-checks). After the last resort it follows
by the operators' approval and the new replicas' word. The bytes, and what a caller checks, are in
[formats/succession.md](../../docs/formats/succession.md). This page is the replicas' side.

| code, in `crates/` | job |
| --- | --- |
| `trust/src/follow` | the verifier |
| `rules/src/{rosters,approvals,consent}.rs` | when a replica or an operator signs; shared with the [model](model.md) |
| `node/src/replica/{recovering/approvals,serving/lineage}.rs` | checks what a replica is shown, and gives callers the lineage |
| `node/src/engine/{lineage,policy,opened}.rs` | gathers signatures, and puts them into the ledger |

Successions that replicas signed under earlier releases are still verified, but no replica signs one.

## Approved by the operators

With `banks_follow = "approved"`, the certificate names the identity's first policy. Whenever the committed
directory, roster or list of keepers calls for another, the leader has a majority of the keepers sign it. It acknowledges the change only
once it is committed. The winner of a roll call moves the version.

| step | what holds | or else |
| --- | --- | --- |
| fence | The plan is for no older version, nor for a later one while the service commits. With keepers, a replica counts only the changes that it knows to be released. Its approval fences a successor only if no replica has served under that. | a lapsed or used plan stops replicas |
| mint | The plan is for exactly the recovered version. It goes into the opening. | a plan for a version to come never lapses |
| install | One of the plan's machines minted the key. | one operator holds it |
| open | A machine chooses one identity for an approval, in `chosen` beside its key. A rerun may replace it by a descendant until it has opened. | emptied disks open a second successor |
| cleared | It says that the identity *opened*. Each asks all the others as it starts, so all have the word one trip later. | banks follow an identity that is passed over |

## Where the lineage is kept

All of it is changes to the directory, so every state and mirror has it. What is signed after the opening
block waits in `standing` until the leader has recorded it, or in format 1 until the upgrade. Replicas that
stay behind point callers to the new ones.

A node that lacks the last word answers 503. An open replica says that there is none only once
a majority of the voters neither holds it nor is gathering it. Lineages of over four recoveries are made in turn, at 16 MB/s for all callers together.

## Changing the roster

A roster lists the voters. The leader has the present roster sign the next, commits it, and only then changes
the voters. A replica signs if its own committed directory lists all that stay or join, and none that leaves.

A removed replica erases its keys once the signed rosters bear that out. Where none drops it, a majority of the replicas must each tell it to. The status asks for a recovery, in
`recovery_due`, when one more departure would make those who left a majority of the certificate's roster.

## Nodes that follow

`crates/node-follow` is the search that [mirrors](mirrors.md), spares and late replicas share. It asks over the peer
port, since a node without the service key speaks no HTTPS, and pins no key, since the answers prove themselves.
A node follows an approved successor whatever it lost, and sets aside what it holds beyond it.

A successor that nobody signed for is never followed. But a listed replica or spare that proves its key and runs under one, other
than a drill, fences the replica that asked. A roll call's candidate asks, and so does a replica that commits. One that wakes from 3 s or more asks as a candidate does, and answers no caller until then. The candidate also asks the nodes of any later epoch in the archive, which must prove their successor. Every fence is
noted beside the node's key too.

Both read the archive for a [notice](../../docs/formats/succession.md#notice) of their identity's end; a candidate waits a second for it at most. A recovery that accepts a loss or abandons a successor signs it with the
operator's key, and the new replicas put it there. It names every successor that is passed over too, and their descendants in the operator's folder. It fences a replica on the terms on which a fence would (`rules::notice`), but for two things. A plan for
an ancestor will do, at any version, if it supersedes the identity by name. And a reopening makes its plan lapse only once the archive has shown no notice for an hour.

## Limits

- Replicas are trusted not to lie. A thief who answers in their place is more than a thief of their keys.
- Operators who wrongly attest that replicas are dead can lead away the banks that are cut off from those.
- Retired operators' keys can fool a caller that slept through their revocation and reaches no true node. So
  can the retired service key, if the caller has heard of no successor.
- If fewer than one more than a majority of a plan's machines ever open it, its certificate is handed out by hand.
- Lost replicas that return reopen their identity, if they reach no listed node that has gone on, and find no notice that their operators gave. A damaged one makes them wait.
- A replica that stays down after it is removed keeps its keys. Destroy them by hand.
