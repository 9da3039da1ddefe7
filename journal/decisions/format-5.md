# Format 5: signed orders and the business day

**Problem.** An intruder on the leader can write any payment, and a receipt shows only that the service wrote a bank's name. The ledger also has no day.
Both need new leaves and state, and keepers' hosts upgrade in their own time, so the format is settled once. [The models](a-break-in.md) came first.

Services begin format 5. [The format's page](../../docs/formats/orders.md) has what a signer or a verifier needs, and [how orders travel](orders-in-the-service.md) has the service's side.

The notation is that of [transactions](../../docs/formats/transactions.md). `u128` is a `varint` of up to 128 bits, and `i128` its zigzag form.

## 1. The order

An author signs this [statement](../../docs/formats/succession.md#statements), with any kind of key that can be listed. Its hash is the order's hash.

```
["application/kedge.order.v1", ledger, import / null, drill, atomic, items, root, signed, expires, previous / null]
```

| field | meaning |
| --- | --- |
| `ledger` | its 16 bytes. There is no epoch, so an order can be sent again after a recovery |
| `import` | the hash of the newest link that says `operators_replaced`. From format 5 on, every import's link says so |
| `drill` | whether the newest link says `drill` |
| `atomic` | its items stand all together or not at all |
| `items`, `root` | the size and root of an RFC 9162 tree, whose leaf *i* is the salt of item *i* and then that item |
| `signed`, `expires` | milliseconds. `expires` is at most an hour after `signed`. A block that holds it is dated from ten minutes before `signed` to `expires` |
| `previous` | null for a bank's payments, cancellations and decisions, and for accounts. See section 4 |

A *signed order* is the CBOR array of those nine fields, the key as a DER `SubjectPublicKeyInfo`, and the signature. The author also draws a *seed* of 32 random bytes.
Salt *i* is the first 16 bytes of the SHA-256 of the seed and *i* (2 bytes, big-endian).

A request carries the two in the headers `Kedge-Order` and `Kedge-Seed`, in base64url. Its body stays as it is. A certificate gives its scope by `urn:kedge:import:HASH` or `urn:kedge:import:none`,
and `urn:kedge:drill`, under its own signature. Under an older one, a client takes the scope from the first replica, and keeps it while it runs ([why](signing-clients.md)).

Clients should give an order 30 minutes. An intruder can leave the ledger's time ten minutes ahead, and orders must outlast that.
A bank may sign an id again for `forget_ids_after` less 70 minutes.

| tag | item | then |
| --- | --- | --- |
| 1 | a payment | `bank`, `channel` (`short`; empty for none), `sequence` (`u64`; 0 for none), `id` (`short`; empty for none), kind 1's fields from `from` to `reference`, kind 9's flags from 8 up (`u8`), and their parts |
| 2 | a turn, which is the last item of a request on a channel | `bank`, `channel`, `sequence`, and the request's digest, unmasked |
| 3 | a cancellation | `bank`, `id` |
| 4 | a decision | the decider, the hold's `bank` and `id` (all `short`), and 1 to confirm or 0 to refuse |
| 5 to 9 | accounts and changes | see section 4 |

## 2. In a block

```
kind 14, the order | a leaf for each item that stands, in order | kind 15, as often as needed
```

| kind | body |
| --- | --- |
| 14, `order` | how many leaves follow for its items (`u16`, at least 1); its seed, masked as a digest at this leaf's seqno (32 bytes); the signed order |
| 15, `omitted` | runs of items that have no leaf, ascending and not adjacent: the first index and the end (`u16`), a count (`u8`), and the fewest subtree hashes that cover the run. A leaf takes no further run past 32 KiB |

Items' leaves keep their bytes, so every released verifier reads a signed payment, and it takes no more room. A turn has no leaf of its own: the leaf with the digest stands for it too.
A request that leaves no leaf leaves no order. An order takes a seqno, and 232 bytes with Ed25519.

A block does not execute, on followers and keepers alike, unless:

1. Each order's signature verifies, by a key that the directory before the block lists for the bank of all its items. Its scope and times fit.
2. Its leaves and omissions make its root.
3. An atomic order omits nothing, or all but its turn.
4. Every other leaf of a bank's is an expiry, or of a bank that need not sign.
5. No bank's leaf follows a change of the directory.

A replay of sealed segments and a tally pass over both kinds. `audit` checks them.

Two answers differ for a signed request. A late decision's expiry is written before the order, so it is answered as a repeat. And an atomic decision fails if only some of its holds have ended already.
`was_settled` is not signed, since no leaf records it. So until a decider has acknowledged a loss, an intruder can apply its fresh confirmation to an overdue hold.

## 3. In a receipt

```
[order-leaf, [hash, ...], index, salt, [hash, ...]]
```

This *authorship* goes in a receipt's unprotected header −70003, and only for a caller who asks by `Kedge-Authorship`, since released verifiers refuse any further header. It has the order's whole leaf; that leaf's path up to a hash in the
transaction's own path; and the item's index, salt and path to the root. The transaction must be among the order's leaves, and its item is made from its leaf.

An earlier leaf always lies under a left sibling, and those are the same in every tree. So a sidecar proves the order with the payment, and a retired key can name no other author.
That the order is in the ledger shows that its key was then the bank's. It adds about 280 bytes, and 34 for each level of the two paths. A payee learns how many items the request had, and nothing of them.

## 4. Changes

Who must sign is changes 38 and 39, subject 12 and the directory's section 8. The upgrade adds that section with nobody required. Orders of changes are section 9.
[They were built otherwise than planned](operators-orders.md), and [the format's page](../../docs/formats/orders.md#changes) has their bytes.

The archive's place is not in the ledger. The plan was a change with its URL, whose seqno the note in the old place would carry. [The ledger's own seqno does as well](../bugs/a-survivor-voided-the-move.md).

## 5. The service's own leaves

[The format's page](../../docs/formats/orders.md#the-services-own-leaves) has what a judge demands of each, and kind 18.

**Proofs of release and acceptances need no bytes in the ledger.** [Keepers witness releases themselves](witnesses-and-acceptances.md), and `keeper-proofs` has a field for that. A node's successor needs acceptances if its opening's head is in format 5.

**The gate.** The leader upgrades once every voter, spare and listed keeper has said that it can write format 5. Heads, summaries and deltas get the digit 5, with format 4's layouts and the additions below.

## 6. The business day

It has [a page of its own](business-day.md). It takes kinds 16 and 17, changes 40 to 42, subjects 13 and 14, the directory's section 10, piece 9 and list 8.

## 7. Messages

A payment with an attachment, and no hold or return, may have the amount 0. It takes no new kind, flag or state. [Why](messages-between-banks.md).

## Options

| question | chosen | not chosen |
| --- | --- | --- |
| Where is an author's public key? | In each order. It is 12 bytes more than a fingerprint for Ed25519, 59 for P-256 and 262 for RSA-2048. Every listed fingerprint can sign at once, and a receipt needs nothing else after a revocation | In the directory. That needs a leaf to register each key, keeps revoked keys for ever or searches the history for them, and puts up to 19 MB in a piece that every change rewrites |
| What binds a payment to its order? | Its place after the order's leaf | The author in each leaf: 32 bytes a payment, and no released verifier reads it. The service's word in the receipt: a retired key could change it |
| Repeats | Hashes of runs, after the items | In place, which breaks a request's consecutive seqnos. In the order's leaf, which 4,096 runs overflow |
| Salts | From one seed, by SHA-256, which every language has | 16 stored bytes a payment |
| A channel's digest | A salted item. A signer of channels then needs BLAKE3 | A field of the order, from which a payee could guess the request |
| A partly ended atomic decision | It fails | Keepers look each omitted hold's ending up, which a keeper without ids cannot |
| Changes in order | One recent running hash, which stands for a version | One chain for all operators, which a thief's flood starves. A hash for each thing, which takes a read of 8,192 heads |
| Evidence and runs | Keepers' signatures in the log | Waiting for the keeper's own: one that has restarted or merged since can no longer make them, and the committed block would stop every payment |
| Time zones | A POSIX rule in the ledger, which operators change when the law does | Each machine's tables, which differ |

**Limits.** While the ledger's time is over half an hour from a bank's clock, its orders are refused: it must then sign by the ledger's time, on its own decision (`--sign-ahead`). A return's original is still the leader's word.
