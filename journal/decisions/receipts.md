# The form of receipts and chains

## The problem

A receipt must verify in other people's COSE libraries, must survive any number of recoveries, and
must be worthless to a thief of a retired key. RFC 9942 gives the first, but signs neither the leaf
index nor the tree size, and does not carry the leaf.

## What the libraries do

I read `scitt-cose` 0.5.0 and `cwt` 3.3.0 before fixing the form.

- `scitt-cose` refuses an attached payload and any non-minimal CBOR, and uses label −65537 for its
  own ends. So the root is detached, and our private labels are −70001 and −70002.
- `cwt` only tries keys whose `kid` equals the message's. A `kid` would make the obvious call, with a
  key read from PEM, fail with "key is not found". So the signer's key is in our own protected claims
  and there is no `kid`. RFC 9943 asks for one; we claim RFC 9942 only.
- The relabelling trap is real. `relabelled-size.receipt` claims a tree of 22 for a proof in a tree
  of 23, and both libraries accept it. We refuse it, because the size is signed and compared.

## Choices

| question | options | chosen, and why |
| --- | --- | --- |
| When is a receipt signed? | Keep each block's signature and prove up to it; or sign on demand. | On demand, with today's key. A fresh receipt for any old payment then needs no chain, and general libraries verify all of it. |
| Does a receipt carry its chain? | In an unprotected header, as first planned; or never. | Never. No fresh receipt needs one, and 10,000 links are 2.9 MB, which would have raised the limit on CBOR parsed from strangers from 256 KiB to tens of MiB. |
| How is malleability closed? | A strict CBOR decoder; or decode, encode again and compare. | Compare. It is one line, it covers the unsigned index and size too, and every single-bit change to a receipt, link or header is refused in the tests. |
| The sidecar's encoding | CBOR; or lengths and a checksum. | Lengths. It is the one large input, and a generic CBOR value costs 32 bytes for each byte of a hostile array. |
| Is every offered link's signature checked? | All; or only those on the path. | The path, and any that names the anchor. Otherwise one bad dangling link would condemn a good chain. With no link of the anchor's, all are checked, so that a forgery is not mistaken for a stale sidecar. |

## A wrong first idea

My first rule for order was "a parent's first copy comes before its child's first copy". That calls
`[B, A, B]` reordered, although it is `[A, B]` with a harmless repeat in front. The walker now takes
the last copy of the parent before the current link.

## What a retired key can still do

It can sign a receipt for a *true* transaction under a root of its own making. That verifies, since
the leaf is proved under the endorsed root and the leaf is all that verification reports. Refusing
it would need a consistency proof for each receipt's size, so a chain could no longer be asked for by
seqno alone.

## Whether the tests bite

Two planted bugs, run once each: dropping the order check failed the naive-walker comparison and the
golden files; trusting a retired key's own root failed the stolen-keys test and the golden files.
