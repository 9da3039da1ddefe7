# Restore

`kedge-restore` turns files and an anchor into a verified state, for recovery, restart, `rehearse` and `audit`.
Its timings are in [reopening](../measurements/earlier-figures-reopen.md) and [replay](../measurements/earlier-figures-replay.md).

| step | what it does | writes |
| --- | --- | --- |
| `own_log` or `furthest` | [Finds the anchor's tail](ledger-end.md). | nothing |
| `restore` | Verifies the tail and builds the state at its start. A restarting replica goes on from here, because its tail may not all be committed. | nothing |
| `Restored::keep` | Copies the snapshot and the segments used, if they came from a peer. A recovery through keepers leaves this out. | sealed segments, then the snapshot |
| `Restored::finish` | Executes the whole tail as committed, and checks its evidence and the banks' receipts. | nothing |
| `Finished::succeed` | Signs the endorsement and the next epoch's opening block. | nothing |
| `Finished::install` | Checks an opening against this replica's own state. | sealed copies of the tail, then the new open segment |

A replica's sources are its disk, an imported folder, the peer that holds the log, the archive, the other peers and the keepers.
None is trusted. [The reader](reader.md) asks each only when those before it fail.

## Trust runs backwards

1. The tail's leaves and its head's frontier hash to the roots that the anchor signed. That proves the tree at the tail's start. A tail without a block uses the anchor's signature in the segment before.
2. From that tree the reader proves any sealed segment by a few summaries.
3. The tail and the summaries hold the evidence records with their paths, so those are proved without reading a transaction.
4. Evidence fixes the state digest at a cut, and the hashes of its delta and its manifest.

A *proven cut* has proved evidence and a manifest that matches it. Its digest proves a state however that was put
together. Retired keys play no part: only `audit` checks the block signatures in sealed segments.

The chain comes from the snapshot's state, the slices that hold the links, or one head an epoch. A link is taken only if it has the hash that its child fixed.

## Choosing a snapshot

If the first source holds a snapshot and the newest segment, no other is listed until its snapshots are used up. Otherwise all
are listed at once. A silent source is passed over after 1 s, unless that would mean a refusal, or a full replay of more
than a million transactions. Snapshots are tried newest first.

| what is found | what happens |
| --- | --- |
| a receipt that the anchor signed, for [evidence that counts](../decisions/which-evidence-counts.md); or a sidecar that verifies and ends with this log's link, dangling links or not | The snapshot is used. |
| the anchor's receipt for evidence that the log lacks | It is passed over. Only a last resort, or a ledger without keepers, takes it to cross a gap. |
| no sidecar, a damaged one, another snapshot's, or one that stops short of the anchor | The chain and the inclusion proof are built from the ledger, and verified the same way. |
| a forged, reordered, gapped or ambiguous chain; a bad receipt or name; a piece with no good copy | The snapshot is rejected with that reason, and the next is tried. |
| a sound snapshot of a later cut than the tail's start | It is passed over. |
| no snapshot left | Full replay. |
| a gap that defeats a full replay | The snapshots that fell to their sidecars are tried again without them. |
| a gap that hides a snapshot's chain, or with no snapshot left | The state is built from slices alone, with the path `slices`. Any such snapshot lends its terms as mere bytes. |
| nothing verifies | `ledger_damaged`, naming the file, the seqno and the newest rejection. |

## Moving forward

From a snapshot, each way is tried only where the one before fails.

| way | reads | when |
| --- | --- | --- |
| the last rotation of [slices](../../docs/formats/slices.md) | the manifest, then each slice and delta, and the terms that the snapshot lacks | The snapshot is more than four segments old. |
| an earlier rotation, 8 at most | the same, ending before the oldest bad segment | A slice, a delta or terms have no good copy. |
| deltas | a summary and a delta for each segment | After an earlier rotation; in format 1; until the first rotation after it is whole. |
| execution | the segment, hashed against its proved range | Its delta or its evidence has no good copy. A full replay does only this. |
| execution through a sealer | the same | After the newest proven cut, to compute the manifest that the replica goes on from. |

The state must have the proven cut's digest. If deltas lead to another, the restore falls back to a full replay; if that
does, it refuses. The tree does not fix how transactions are divided into blocks, so a copy that does not execute gives
way to one with other blocks.

| read ahead | from a disk or a peer | from S3 |
| --- | --- | --- |
| deltas, applied 48 MiB at a time | 8 readers, 48 MiB | 48 readers, 256 MiB |
| bodies | 6 readers, 320 MiB | 32 readers, 2 GiB |

A segment is executed on every core. Its leaves claim their outcomes, so each account is followed alone, and the segment
passes only if every balance bears out every claim. Only a block that changes the directory or a limit is executed in order.

## The fetch

Pieces and slices that the node's own disk lacks come from all other sources at once, if they are 4 MiB or 128 files (`reader/src/spread.rs`).
They are asked for in ranges of up to 1 MiB, and are unpacked, hashed and parsed on every core as they arrive. What does not arrive sound is read from one source after another.

| part | how it works |
| --- | --- |
| a source's window | It starts at 4 MiB, once the source has answered anything. It grows while answers take under twice the quickest plus 100 ms, and otherwise shrinks. |
| a late read | After four times the usual time it is made again elsewhere. Its source is passed over until it has answered. |
| a node that serves | It packs each range with Zstandard, as for mirrors, on up to 8 threads of low priority. It packs its log too. Nodes of 0.5.0 send and get plain bytes. |
| the machines of a recovery | A hash of each range picks one to fetch it for all (`recovering/relay.rs`). If that one refuses or takes over 2 s, the next in the hash's order does. |

## Dividing a replay

A recovery's full replay of 250,000 transactions or more is divided into ranges, up to 16 for each replica. The replicas start far
apart, reach their starts by slices or else deltas, and go straight on while the next range is free; then they take half of the longest free stretch.
The replay stands if each range starts at the digest at which the one before ended, from the empty state to the newest proven
cut. Otherwise each replays in order.

A range is free again when its replica fails or is silent for 2 s, or once another has waited four times its own longest range.

If a sample shows more than one replica's share of the deltas to be damaged, each replica has one range. It first *tallies*
it: each account's net change by id, each channel's last request, and the records that are not payments. That needs no
state, and the exchanged tallies stand in for the deltas.

## Audit

`audit` verifies every block's signature, executes it, and feeds it to the product's own sealer. The result must equal the file
byte for byte. Its ranges are divided in the same way, among threads on half the cores, 12 at most. Each holds about 0.7 GB for 10 million accounts.

Every other copy must be the same bytes, except that two recoveries may end an epoch's last segment with different unsigned entries.
[The manual](offline-commands.md#audit) lists all checks.

## Limits

- A restore does not show that the segments it skips still exist. The scrub, `audit` and the drill of a backup read them.
- Terms are stored once. If theirs is damaged everywhere and the snapshot is older, the restore takes the deltas from there on.
