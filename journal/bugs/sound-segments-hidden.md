# Sound segments of formats 1 and 2 can be hidden

**Found by** models, building the reader.

**By a lost segment: no fix exists.** A transaction is proved by the hashes between it and a signed root. If a segment is lost before its range was copied, the later segments keep only hashes in which its own are merged with earlier ones. To split such a hash is to invert SHA-256. So a sound earlier segment cannot be told from a forged one, except by a retired key's signature, which proves nothing. Every replica copies the ranges once it runs this release, which leaves only what was lost before.

**By planted files: open.** Format 1 has no pointers, so a file can claim a true prefix of the tree as its start, and a second can lend it a name that ends there. The reader then looks for a cut that never was.

Trying again without that start would mend this pair. It would not mend a second file with a true summary and no entries, for which every read of a body would have to choose its way again. Neither has been tried. Whoever can plant files in a place can usually delete them there too.

**Tests.** `history/tests/history/lost_segments.rs`.
