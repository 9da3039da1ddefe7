# Uploads go in rounds

**Problem.** The archive is promised to trail by 15 s at most. An upload was seven requests in a row and one for each segment, and a payment waited for the upload under way and then for its own.
With requests of 2 s and a segment every 5 s, [the archive trailed by over 20 s](../bugs/late-archive-raised-no-alarm.md).

**Decision.** Every file needs three requests: a check, a store and a read back. The uploader keeps a queue of files, and each of its steps makes every file's next request at once, beside one read of the marker.
So a payment waits for the round under way, a check, perhaps its segment's store, and its own: four requests at most. The stores keep their order, so the archive shows no gap.

| option | why not |
| --- | --- |
| Several uploaders that wait for each other's stores | The same bound on paper. But the simulation runs one step at a time, so it would never see two overlap. Rounds are a state machine that tests step by hand |
| A backlog through the old path, and only single segments in rounds | On paper, two segments take 18 s at 3 s a request, and by then there are four |
| Storing segments out of order | A crash leaves a gap, and a drill of a live archive then fails |

**Measured** with the scene of `test_a_slow_archive_trails_by_15_s_at_most`: three replicas, development builds, and one run each on a machine under heavy load.
It is the longest time from an acknowledgement until the bucket *received* the payment. The bucket answers one request's time later.

| a request takes | a segment every 5 s | before | in rounds | uploaded, before and after |
| --- | --- | --- | --- | --- |
| 1 s | yes | 12.0 s | 6.3 s | 860 and 524 KiB |
| 2 s | yes | 21.9 s | 6.5 s | 1,119 and 1,131 KiB |
| 3 s | yes | 33.0 s | 9.1 s | 1,290 and 1,127 KiB |
| 4 s | yes | 44.0 s | 11.9 s | 1,192 and 1,182 KiB |
| 6 s | yes | 70.6 s | 29.4 s | 1,278 and 1,320 KiB |
| 3 s | no | 11.4 s | 10.8 s | 108 and 197 KiB |
| 5 s | no | 18.6 s | 10.5 s | 102 and 207 KiB |

`crates/history/tests/history/slow_archive.rs` counts until the answer, in virtual time, and its longest wait is 11.9 s at 3 s a request. Throughput with large segments was not measured.

**What went wrong.** A run's check read the marker once more than its round did, which that test counted as a request in a row. And the old uploader took a request's time from whole uploads without segments,
of which a busy ledger has none. It now comes from any round that moves no segment, and from the watch over the runs.

**What is left.** Four requests pass 15 s at 3.75 s each, and the alarm counts a fifth, the read back. A store that takes longer than a segment takes to fill falls behind for good.
The check could go only by letting a run overwrite a clone's unseen, and the order only by showing gaps. Each would put one loss in the place of another.
No design keeps 15 s once one request takes that long, unless payments wait for the archive.

A closed replica has a fixed log, so it keeps the simpler upload.
