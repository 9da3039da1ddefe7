# Fuzzing

`crates/fuzz` feeds hostile bytes to everything that Kedge reads from disks, peers, callers and people. Its targets
repair checksums, lengths and offsets first, as a forger would, and start from three small real ledgers that hold all four formats.

| target | input | besides no panic, it asserts |
| --- | --- | --- |
| `receipt` | a receipt, link, block header, dispatch, checkpoint or certificate | one encoding for each value; only a true leaf verifies |
| `sidecar` | a sidecar, given a right checksum | the same |
| `lineage` | a reply to `GET /v1/succession`, with a held certificate | only an identity that the replicas signed for is followed |
| `leaf` | a leaf of either format | its time is valid RFC 3339 |
| `block` | a block of either format, or an upgrade, replayed on the state before it | a refused block changes nothing |
| `delta` | a delta, applied to the state before it | |
| `piece` | one piece of a snapshot, or its outline | only the true balances verify |
| `slice` | a slice or a section of terms, joined with a state and a delta | |
| `terms` | a full chunk's packed terms | |
| `tally` | an unverified block or a peer's tally, applied and executed on from | |
| `ranges` | a file of segments' ranges | what is found covers the seqno |
| `manifest` | a manifest, followed through the ledger | only the true balances verify |
| `ids` | a segment's list of ids, or a file of a run | no used id passes for unused |
| `order` | a signed order, its proof, or a block's records around it, which no service writes yet | one encoding; nothing is booked that was not signed |
| `message` | a call or reply of a replica, a mirror or the recovery command | a forwarded request gives a block that followers replay to the same state |
| `keeper` | a call to a keeper, a recovery's step, a keeper's reply, or its note | a delivery passes for the leader's only with the entries that it signed |
| `directory-2`, `directory-3`, `directory-4` | one frame of a segment, snapshot or note in a whole data directory of that format | restore, audit, inspect, history and the scrub refuse or give the truth |
| `search` | an archive's run or a mirror's open segment, searched by a node that knows part of it | only true, signed blocks are found |
| `note` | a node's, a mirror's or an archive's note, an unsealed run, or a file's name | a `standing` that is understood can be written again |
| `https` | a request's body, query, cursor or header, or a reply | as `message` |
| `file` | a CSV or JSON list, a settings file, a plan, a key's list of plans or a certificate | a plan's words hold no control character |
| `iso20022` | a bank's message | what the payee is given reads as the same transfer |
| `client` | a [client's file](../../docs/formats/client-files.md) | the client starts, and trusts only a key that it held |

`message`, `keeper` and `https` cover decoding and execution, not the handlers behind the other calls. The index, whose buckets
are authenticated before they are parsed, has no target. `python/tests/test_damaged_files.py` spoils each field of the Python client's files.

## In the test suite

`cargo test -p kedge-fuzz` runs 20,000 seeded mutations of each target (fewer of the slow ones) with
overflow checks, and fails if any input takes 16 MiB. `KEDGE_FUZZ_SEED` picks other mutations and
`KEDGE_FUZZ_TIMES` multiplies them; `KEDGE_FUZZ_TARGET` runs one. A failure prints its input.

## Guided by coverage

```sh
crates/fuzz/run directory-3 900  # target, seconds; needs a C++ compiler for libFuzzer
```

Start it several times at once to share one corpus between cores.
