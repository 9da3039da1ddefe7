# A damaged segment in the archive waited for the daily scrub

**Found by** a model, damaging each file of an archive in turn.

**How it showed.** A byte of a sealed segment was overwritten, and `unarchived` stayed 0 for up to a day.

**Cause.** The listing went by names alone.

**Fix.** `history/src/maintenance/census.rs`. The listing also takes each file's length and time, and on S3 its ETag. Every replica reads a
file again when those change. One replica reads each new file again after its first listing, since it may have changed before that. A bad
copy is replaced, or counts as unarchived.

**The bound.** The archive has one copy of a segment. If that is destroyed just before the last disk, no design can bring it back, however often it looks.
So the 15 s can only be promised of what the archive keeps. Whatever deletes, cuts or overwrites a segment is found at the next listing: every 10 s for each 1,000 segments, so about 9
minutes at 3 TB. Rot beneath the file system changes no listing, and only a read shows it. Reading 3 TB in 15 s would take 200 GB a second,
for ever, so no design meets 15 s there. The scrub's day stays the bound for that, and for a change made while no replica ran. Until then
the replicas' disks hold other copies, and under a budget a copy is dropped only just after the archive gave back the same bytes.
`unarchived` 0 means that each copy was verified, and has not been seen to change since.

**Cost.** One more read and check of each segment, by one replica, when payments leave time. A `stat` for each file in a folder's listing,
and about 50 bytes of memory a segment. A migration that changes every file's time has each replica read the archive once.

**Tests.** `field/archive/test_archive_alone.py`, which no longer restarts the replicas to have damage found.
