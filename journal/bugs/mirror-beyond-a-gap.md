# A recovery dropped what a running mirror had executed

**Found by** a model, trying what the manual admitted.

**How it showed.** The archive was away for two seconds, in which a mirror started from a snapshot. It said `open`, had
no alarm and showed 6,500 payments. Every replica was lost, and the recovery kept 1,500. With no archive and 150 MB since
the backup, it kept 1,000 of 141,000.

**Cause.** A mirror's log counted only where it joined another source's history, and its snapshot was no source. Nor could
it have been: it lacked the cut's manifest, without which a replica cannot seal the next segment; it was not synced; and
the mirror deleted the log that followed it.

**Fix.**

- A mirror keeps a *base*: a synced snapshot with its manifest, and all of its log since. It asks a replica for the
  manifest, which the evidence's hash proves. It takes a new base at once after any break in its log, and keeps the oldest
  that its log reaches, so that a hole is no larger than it must be. Without a base or the archive it raises an alarm.
- A search offers a log that joins nothing from that snapshot on. The machine that searches reads and checks the whole
  snapshot before the log may win, and then serves it to the other new replicas as its own.
- The report names the seqnos whose transactions are in no segment. The balances and channels include them.

| not taken | why |
| --- | --- |
| The mirror fetches the log back to the archive's end | With no archive there is no end, and a starting fleet would read history from the replicas |
| The new replicas restore from the mirror | One that offered a long log and then withheld its pieces would stop every attempt |
| The manifest travels in the feed | A follower feeds a block before it has sealed the segment |

**Cost.** One new call, once a minute for each mirror. A replica of 0.3.0 would hang up on it, so the mirror first sees
by a commit point's form that the replica is newer. A mirror syncs the pieces that it saves, and may keep two older snapshots' changed pieces. Without an archive it keeps
up to 1 GiB of log in place of 128 MiB, if that much follows its base. A recovery that needs the snapshot holds it in one
machine's memory, and must read it with the log within the 20 s that a mirror is given. Other recoveries are as before.

**What remains.** The transactions in the hole cannot be read unless their segments turn up. A mirror that starts in the
instant before every replica dies may not have got its manifest.

**Tests.** `field/mirrors/test_mirror_disasters.py`, and the alarm in `field/mirrors/test_mirror_upkeep.py`.
