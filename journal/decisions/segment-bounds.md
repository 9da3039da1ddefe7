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
- Longer files of earlier releases are read in steps, up to 4 GiB or more beyond the bound.

**Considered.** Letting a leader close at will needs a new format, since every follower and mirror checks the rule. Lowering the
setting for one block works in a mixed service. Refusing high settings would not help a ledger that has one, nor bound empty blocks.

**Cost.** A repeat costs a round of heartbeats in place of a sync. An early close adds one or two changes to the ledger. Before format 4, a leader that
dies between the two [leaves the setting low](../bugs/early-close-left-snapshots-frequent.md). A crafted file in the archive can make a reader hold 4 GiB
of empty blocks, and several times that in all, where it was 256 MiB.

**Measured.** 0.3.0 swelled a segment to 275 MB with 1.3 million empty blocks. A full replay takes 2 s and 0.7 GB. An audit checks each
signature, in about 2 minutes on a busy machine; it took 8 GB, because idle threads take over a range that is slow, and so up to twelve held that segment at once.
An audit's threads now wait for each other. A segment of 21 MB then takes 106 MB in all, where it took 190 to 450, by how busy the machine was.

A second run had one replica of 0.3.0 swell a segment to 281 MB, which that release's audit called damaged. A test build of 075f6a9 audited it in 79 s on a busy machine,
opened, gave all 1,501 payments, and recovered with `--full-replay` in 9 s.

**Mirrors.** With `snapshot_every = 1` a mirror fell behind and refused reads. Its file for each payment was blamed, wrongly. A feed kept
only what follows the oldest snapshot in stock, which was three payments back; a mirror that was 4 ms late was told that they were gone, and
began again from a snapshot, with a gap in its log. Every backlog now keeps at least 8 MiB, which is the cost. A recovery empties the backlogs, and
a mirror was then refused the few blocks between its end and theirs. It now gets those from the disk for as long as the backlog reaches back
to the recovery (`field/losses/test_lost_on_mirrors.py`).

**The 4 GiB.** An entry's index is not signed, so one real empty block, repeated, makes a file that no reader can tell from a
swollen one: a lower limit refuses real ledgers, and a higher one lets the archive cost more. But 0.3.0 needed about seven times the swelling
in memory to write it. So the limit is now a sixth of the reader's memory, if that is more. The test counts entries against the limit; no
file of over 4 GiB was made. A container's own limit on memory is not looked at.

**Entries that nothing signs.** A blank entry takes 33 bytes in a file, and took about 400 in a reader. Earlier releases kept no bound on blanks or
memberships, so a cap could refuse a real ledger for good. Readers that never hold a segment whole would do, but the scrub, uploads, backups, audits and
resealing all do. There were three causes:

- Every entry had room for a block. That is now behind a pointer, so an entry takes 32 bytes, and each block costs one allocation.
- Each membership had maps of its own. It now stays encoded until it is used, and one over 256 KiB is refused.
- A search held each log up to five times. Copies of a segment now share their entries, and joining runs moves them.

| times its size, for 200,000 entries | blanks | memberships |
| --- | --- | --- |
| before | 14.7 | 19.5 |
| only behind pointers | 3.3 | 18.3 |
| all three | under 3 | under 3 |

A head or a summary is still decoded whole, but none over 16 MiB is.

**Tests.** `field/archive/test_segment_bounds.py`, `store/tests/store/swollen.rs`, `node/src/engine/sequencer/closing.rs`,
`e2e/offline/running.rs`.

**An hour's worth.** Three replicas of d960754 took 360,000 requests of 20 payments, half repeats and half conflicts,
which is 100 a second for an hour. Each held 49 to 51 MiB after every 36,000, and the open segment stayed at 3,718 bytes.
