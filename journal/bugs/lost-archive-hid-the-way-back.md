# A lost archive hid the way back

**Found by** a model, testing recoveries from damaged sources.

**How it showed.** Every machine and the archive were lost, and the only backup was from before the last recovery. With `--without-archive`, the refusal said only that the archive
had no marker. It did not name the earlier certificate, which opens that backup.

**Cause.** A search that found nothing gave the unread archive as its reason, in place of the disks' own.

**Fix.** A machine reports the archive apart, and searches its disks again without it for the reason.

**Cost.** One more search of disks on which nothing was found.

**Test.** `test_a_lost_archive_does_not_hide_the_way_back`.
