# A replica whose log was overwritten at its own length went on acknowledging

**Found by** a model, testing the core.

**How it showed.** The logs of all seven replicas were overwritten, three at a time. None stopped. After a restart no payment could be read.

**Cause.** A node compared only its log's inode and length. The scrub reads only sealed segments.

**Fix.** Four times a second the log's writer reads back the next 64 KiB of entries, or one entry, and stops the node if they are damaged.

**Not chosen.** The file's change time: `touch` or a backup tool would stop a sound node, and rot does not move it.

**Limits.** Damage in one spot is found when its turn comes, which is four minutes for 64 MiB of small blocks. The read may come from the kernel's cache.

**Cost.** That read, on the thread that writes payments.

**Tests.** `test_a_replica_whose_log_is_overwritten_at_its_own_length_stops_and_then_mends_it`, and
`a_running_log_finds_a_bit_that_has_flipped_anywhere_in_its_last_file`.
