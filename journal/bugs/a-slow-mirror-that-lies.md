# A mirror that lies can hold a recovery up

**Found by** a model, reading the rule by which a slow mirror earns time.

**How it showed.** A mirror had 16 MiB of junk after its log, and sent 64 KiB a second. A dry run read it all.

**Cause.** A mirror that alone has the furthest signed end earns a second with each 32 KiB, up to 8 GiB. Its bytes are verified only once a whole file has come.

**No fix exists** for a liar who sends the true files slowly. Up to its last byte, it is the same as an honest mirror on a slow link that has the only copy of the last
payments. Whatever gives up on the one loses the other's payments.

**Not fixed.** Junk should earn nothing. That needs segments, listings and snapshots to be verified as they come, and was not attempted. A limit on the bytes by
the signed seqno was worked out and dropped: it must allow 32 MiB of empty blocks a segment, and reaches 8 GiB at four million payments.

**Test.** `test_junk_from_a_mirror_earns_it_no_time`, which is expected to fail.
