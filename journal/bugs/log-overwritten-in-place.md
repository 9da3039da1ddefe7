# A replica whose log was overwritten at its own length went on acknowledging

**Found by** a model, testing the core.

**How it showed.** The logs of all seven replicas were overwritten, three at a time. None stopped. After a restart no payment could be read.

**Cause.** A node compared only its log's inode and length. The scrub reads only sealed segments.

**Fix.** Four times a second the log's writer reads back a fortieth of its file, or 64 KiB if that is more, and stops the node if that is damaged.
A fixed 64 KiB had taken four minutes for a full segment. It also compares the file's change time around each write. If another program has moved it, the
whole file is read before anything more is acknowledged. Only the bytes decide, so `touch` or a backup tool stops nothing.

**The bound.** Damage can come just after any read, so some payments can always be acknowledged behind it. Rot, or a write in the same tick of the
kernel's clock as the node's own, waits for its round: about 10 s. Rot beneath the kernel's cache shows only once the page has left it.

**Cost.** That read, up to 1.6 MiB at a time, and two `fstat` calls for each write, all on the thread that writes payments.

**Tests.** `test_a_replica_whose_log_is_overwritten_at_its_own_length_stops_and_then_mends_it`,
`test_no_payment_is_acknowledged_behind_an_overwrite_of_a_long_log`, and
`a_running_log_finds_a_bit_that_has_flipped_anywhere_in_its_last_file`.
