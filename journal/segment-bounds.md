# Segments that outgrew their readers

**Found by** a model testing the API, and one testing the servers.

**How it showed.** A gateway that repeated one request, or got 409s, added an empty block each time. The segment never closed,
the leader kept each request's buffer, and once sealed the file was "longer than its transactions can make it" on every replica.
With a very high `snapshot_every`, an unsealed file passed 1 GiB and could not be read, while `unarchived` was 0.

**Cause.** Readers bound what they take from untrusted sources. Nothing made the writer keep to those bounds.

**Fix.** `store/src/segment/bounds.rs` has both sides; docs/formats/segments.md lists them.

- A batch that adds no transaction makes no block. Its replies are a read of the leader's tip, so they wait for a confirmation
  in the same term and for that tip's release. An operator's change still gets a block, which its precondition counts on.
- A block gives back the room of requests that added nothing. A mirror's runs and backlog count the empty entries that they carry.
- The leader closes a segment that is full by bytes or entries. Elections, barriers and long changes can fill one too.
- Longer files of earlier releases are read in steps, up to 4 GiB beyond the bound.

**Considered.** Letting a leader close at will needs a new format, since every follower and mirror checks the rule. Lowering the
setting for one block works in a mixed service. Refusing high settings would not help a ledger that has one, nor bound empty blocks.

**Cost.** A repeat costs a round of heartbeats in place of a sync. An early close adds one or two changes to the ledger. A leader that
dies between the two leaves the setting low until an operator raises it. A crafted file in the archive can make a reader hold 4 GiB
of empty blocks, and several times that in all, where it was 256 MiB. A file swollen further still does not open.

**Measured.** 0.3.0 swelled a segment to 275 MB with 1.3 million empty blocks. A full replay takes 2 s and 0.7 GB. An audit checks each
signature, in about 2 minutes on a busy machine; it takes 8 GB, down from 10 once blocks were hashed 4,096 at a time.
Where the rest goes is not known.

**Not mended.** With `snapshot_every = 1` a mirror makes a file for each payment. It listed its folder for each too, and no longer does,
but on a busy disk it still falls behind. It then refuses reads, and answers none wrongly.

**Tests.** `field/test_segment_bounds.py`, `store/tests/store/swollen.rs`, `node/src/engine/sequencer/closing.rs`.
