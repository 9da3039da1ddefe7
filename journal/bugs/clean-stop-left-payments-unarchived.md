# A clean stop left the last payments out of the archive

**Found by** a model, following up a lead from a review.

**How it showed.** All replicas got SIGTERM just after 50 payments. In 12 of 36 stops the archive lacked them, and a recovery from it lost them.

**Cause.** Entries wait 8 s for their segment to seal, and nothing uploaded them at a stop. The other 24 were luck: a replica that
outlived its peers no longer heard how far the archive reached, and so uploaded everything.

**Fix.** Once its engine has stopped, each replica runs a closed replica's upload, unless it knows that the archive has its last
commit. With keepers it uploads only what it has applied, since that was released. If it fails, its log says to keep the disk. That
upload also left out an empty block that closes a segment, without which the next segment's entries lead nowhere; this was found by reading.
And it put no empty run after a segment that had just been sealed, so the drill refused the archive; the new test found that.

**Cost.** A stop takes one upload of the open segment longer, and up to 20 s beside an archive that hangs. Replicas do not take turns at it.

**Test.** `field/archive/test_clean_stops.py`.
