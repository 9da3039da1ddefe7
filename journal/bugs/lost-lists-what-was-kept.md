# `kedge lost` listed payments that the recovery had kept

**Found by** a model, attacking the fixes to recovery; and the gap by one that attacked the tools.

**How it showed.** Spares held a last block that they could not show to be committed. The recovery kept it, and dated the loss before it.
`kedge lost --after` on a returning replica listed that block's 50 payments and exited 0, so a bank could pay them twice. And on a mirror
that had once begun from a snapshot it read only up to the log's first gap, and listed none of the later payments.

**Cause.** A seqno does not say what was kept beyond it, and the disk cannot know: any first block after it may have been in flight.
The recovery's link says, but was read only on request. The listing took a mirror's files for one log, whose gap is damage.

**Fix.** A row is `lost` only if a link, the node's own comparison or the operator's word shows it. Any other is `may_be_kept`, and the
command exits 1. The link comes from the operator's folder: the one named, or the one that the disk lies in. Only today's identity and
its ancestors count there, and the link must be of this log's history: a model that attacked the fix gave a later recovery's seqno, and got a clean bill.
Each unbroken stretch of a log is read, and a break matters only if it lies beyond the seqno.

A model that wrote tests of the open issues found that `--after` passed over the copies which a node makes when it rejoins. On a mirror
with a gap it listed one side, and exited 0. They are read too ([more](lost-on-mirrors.md)).

A model testing recoveries found `lost`, with exit 0, on payments that the ledger had. A leader was cut off with a request in its log, the
bank sent it again, and it settled. After any later accepted loss, the old leader listed it. A log that is not shown to hold the root at
which its identity ended now gives only `may_be_kept`, if it has nothing committed beyond the ledger or the recovery kept an uncommitted
tail. Dropping such rows would hide acknowledged payments after a rollback (`field/losses/test_lost_resent.py`).

**Considered.** Having operators name the kept end instead hides lost payments where the kept tail was a deposed leader's. Asking the
service needs the operator's key on a machine that must stay off the network.

**Cost.** `--after` on a disk elsewhere exits 1 without `--recovery` or `--nothing-kept`. If a log parts from the kept tail, or ends within it,
the link cannot say where, so its rows must be looked up. The CSV has one more column.

**Tests.** `field/recovery/test_kept_tails.py`, `field/losses/test_lost_elsewhere.py`, `field/losses/test_lost_notes.py`.
