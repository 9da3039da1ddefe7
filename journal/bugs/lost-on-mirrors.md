# `kedge lost` on a mirror listed too little, and then too much

**Found by** a model testing the operator's tools (the gap), and one testing recoveries (the second loss).

**How it showed.**

1. A mirror that had come back through a snapshot, and then followed a recovery, listed only what came after its gap.
2. After a second loss, `--after` listed 397 payments of the first again, as `lost`, with exit 0. Their bank had paid them since.
3. A mirror's log that ended in the middle of an entry gave exit 0, although a mirror writes only what is committed.
4. Across a recovery, `--after` called unread what it had just listed from the earlier identity's log.
5. The alarm about lost revocations missed one that lay before the gap. A model attacking that alarm found it.

**Cause.** A mirror compares only the unbroken end of its log, and moves the rest aside, where the list did not look. A fix for that made
`--after` read every log that was set aside, and cut each at this recovery's seqno, whichever recovery had ended it.

**Fix.** `local/src/lost/listing.rs`. A branch takes in the files from before its gap, and the link that ended their identity judges them.
The search for revocations reads the same files. The gap itself is still named, with exit 1. With `--after`, a noted branch ends where an earlier recovery ended it, and is named as left out.

At first a torn end was named without `--after` too, so that a mirror's power cut made the command fail for good. A model attacking the fix found that.

## A mirror's disk was taken for a replica's

**How it showed.** The test of short segments failed once under load: all 42 payments were listed, but "7 transactions cannot be read".
205 runs on two busy cores did not repeat it. Deleting `commit` and `known` gave the same message, with the same two numbers.

**Cause.** A mirror's disk was known by `commit`, which came only after its first sync. Without that, its logs were not joined, and its
payments were given as not committed. Looking for `known` too narrowed the window, but that note also waits for a sync.

**Fix.** `commit` is written, unsynced, with the first entries and before they are executed. One function says whose disk it is.

**Tests.** `field/losses/test_lost_on_mirrors.py`; each failed first.
