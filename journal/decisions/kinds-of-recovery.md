# A recovery knows its kind before it begins

## The problem

The command began every recovery alike, and found out on the way whether the identity had keepers: from a certificate, a report, or the ledger that it had just restored and minted on. The keepers' choice was dressed
up as a count of disks, so that the rest of the machine would accept it. With [one way](one-way.md), no count of disks proves anything.

## The choice

`Plan.kind` is through keepers, unattended, the last resort, a drill or an import. `Choice.basis` says how the history was chosen, and holds only what that way knows.

| deleted | what serves now |
| --- | --- |
| a lossless recovery by counting disks, and the replicas' signatures on it | the keepers. Old successions are still verified |
| mirrors as sources of history | an old mirror's disk is a backup. A mirror is still a witness: of a later identity, of a key that was revoked, and of what banks saw |
| sites in a recovery | the ledger's sites stand, with a warning if the operator's file differs |
| opening without keepers | nothing |

Disks are still counted for two things that no link records: whether one operator must repeat the seqno of a loss, and whether an unopened successor can be passed over.

Nodes of 0.5.0 must understand the command, so each deleted field keeps its place in the messages, as `Unused`. The note of marks keeps an unread field too: removing it stopped every upgrade in the tests.

[These tests went](tests-that-went-with-counting-disks.md).
