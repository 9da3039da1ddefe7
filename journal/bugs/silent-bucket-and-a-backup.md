# A silent bucket holds up a recovery from a backup

**Found by** a model, attacking the fixes of recoveries.

**How it showed.** Every disk was lost, a backup was put back, and the S3 archive took calls and answered none. With `--without-archive` the run took 150 s to its
fence, and 208 s in all. With the bucket up it took 1.4 s. Nothing is lost.

**Cause.** A search's listings gave up after two silences of 10 s, but its reads beside them went on for five. Then the next machine tried the archive, and
so on. By the restore, the first had forgotten the silence.

**Fix.** Once a request has given up, and until the bucket answers anything, others end after one silence of each gateway. With `--without-archive`, all the other
machines try at once when the first has failed. The archive is still asked, so a slow one is read, and silence is an error, never an empty listing.

**Tried first.** The rule in the bucket alone left 80 s for three machines, and more for each further one.

**Cost.** With that flag, if one machine cannot read an archive that works, all the others read it. Without it they still take turns, 20 s each, before the refusal.

**Tests.** `test_a_silent_bucket_holds_up_no_recovery_without_the_archive`, which takes 59 s with its set-up, and `a_read_that_meets_only_silence_ends_with_the_listing_that_gave_up`.
