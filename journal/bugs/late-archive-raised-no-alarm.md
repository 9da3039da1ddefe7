# An archive that was slow, or whose uploads hung, raised no alarm

**Found by** two models, one checking a record of requests and one testing with faulty outside services.

**How it showed.** With answers that took 1 s the archive trailed by 32 s, against a promise of 15. With uploads that hung, the first
alarm came after five minutes. Replicas that crashed every 6 s kept payments out of a sound archive.

**Cause.** The alarm went by failures, and by one small read. The 8 s for which entries wait began anew after each upload and each start.

**Fix.** Each replica counts how long every committed transaction has waited, outside the workers. Past 15 s it raises
`archive_failing`, whatever the cause. That age makes an upload due, sooner if uploads are slow. What the log held at the start is due at
once. `KedgeArchiveLags` fires on any such alarm in the last ten minutes; it had needed 1.8 million transactions.

The alarm alone left the archive late. An upload was about nine requests in a row, behind seven more for the look at the marker. That look
now has a worker of its own, and requests that do not depend on each other run at once. A run takes three round trips. Sealed segments take four
more, and one each, since they must appear in order. What the log held at a start is aged by its own time, unless a listing shows it.

**The bound.** A payment is acknowledged before its upload begins, so no design keeps 15 s once a request takes longer than that, short of making payments wait for the archive.
Below that there is no proof, and this design is late sooner. A payment waits for the upload under way, and then for its own. The longest wait, in one run each on a busy machine:

| a request takes | with no segment sealed | with one sealed every 5 s |
| --- | --- | --- |
| 2 s | 10 s | 23 s |
| 3 s | 12 s | 33 s |
| 5 s | 19 s | 57 s |

The alarm then says so. [Uploads that overlap](../decisions/uploads-in-rounds.md) later closed most of that gap.

These ways were worked out on paper, for requests of 3 s and a segment every 5 s. Only the last was built.

| way | the longest wait | why it is not enough |
| --- | --- | --- |
| Fewer requests in a row in each upload | about 27 s, with two left besides the segments' own | Segments are stored in order, which takes 3 s of every 5. So each upload finds three waiting. |
| Several whole uploads at once | about 17 s | Each sends again what another has under way, which makes a narrow link later still. |
| An unconfirmed end with all that is late | about 10 s | It sends every payment twice, and a reader takes it only if it follows the newest run. |
| A pipeline: each segment's checks begin as it is sealed, and only the stores are in order | about 11 s | It is the one to build. It replaces the uploader's turns and its watch, and still falls behind once a store takes longer than a segment takes to fill. |

**Cost.** The alarm is on while a new archive is filled with a long history. A restart may cost a few more small uploads. The marker is read once more for each segment.

**Tests.** `field/archive/test_late_archive.py`, those in `arrears.rs`, and `deploy/alerts.test.yml`.
