# One ledger in each node

## The problem

A recovery found its state in one of three ways: the engine that the fence had stopped, a log that
the look had read, or files. Which one depended on the ledger's size (50,000 accounts and unsealed
transactions), so nearly every test took a path that production never did. Ending an epoch was written
twice, and the way out of a stopped engine could fail if it stopped between committing an entry and
passing it on. A spare with no key could not have used any of it, since the sealer signed receipts.

## Options

These were weighed and not measured.

- **A ledger that stays live behind a fence,** and is lent again. The sealer would go on writing while
  the disk is being reported on, and would race with the note of the log's exact end. Nothing needs a
  second loan: a fenced identity is never served again, and a spare takes its key in place.
- **A ledger that rests when it is taken back** (kept). The rule that a fence stops all writing stays.
- **The same object under a mirror.** It would give each mirror a second copy of the balances and a
  sealer, on one core. Mirrors share the log's files and the setting aside, and keep their own books.

## What it took

- A commit and its place in the sealer's queue are one step under the machine's lock, so the state in
  memory is always usable.
- The sealer lists the evidence that awaits a receipt, and whoever has the key signs it.
- Getting the log and getting the state are separate. Any log, from any source, goes on from memory if it
  is the node's own up to the commit point. New entries are checked by signature and root before they are
  executed, so a false source cannot cost the state.
- Only the entries after the commit point are fetched, which also replaces a deposed leader's. Before, a
  replica with such a tail read the holder's whole open segment.
- A log's end needs its entry id, not only its size and root. Blank entries and empty blocks change
  neither, yet the manifest covers them, and an idle replica has always committed some.

No test changed its expected path when the threshold went: a replica that restored and has committed
nothing since still reports that restore.

# Logs of ended identities

Two rolled-back disks let a recovery lose 500 of 601 payments under a lossless link. The good disks then
took the new certificate and cleared their logs away, comparing only seqnos.

- **Compare at the change of identity, before serving.** A log that ends before the link needs a proof from
  the new history, which a returning replica does not have yet, and reading the old log would lengthen every
  recovery. So it is compared in the background, and nothing removes a log that has not been compared.
- **Stop the service,** as for a loss under one identity. Only a retired key signs this evidence, so whoever
  stole that key and could write to one disk could stop the service for ever. It is an alarm that outlasts
  restarts.
- **Copy the whole branch.** A rollback of a week is terabytes. Sealed segments are named by root and
  collide with nothing, so they stay; only the open ones are copied.

`kedge lost --bank` goes by the sender. A leaf does not name the payee's bank, and the command has no
certificate with which to restore the accounts.
