# Cheaper ids, new and old

All runs are on a quiet 32-core machine, three of each in turn. The new program had all the changes below, and some deletions elsewhere.

## The write path

Followers compared two empty channel names for each payment, at pointers to no memory, which takes `memcmp` 162 ns with AVX-512. They now point at a byte.
Every node also hashed each id for its table, and again to seal it. The open segment now keeps the keys, at 24 bytes an id.

With seven replicas and five keepers, the peak was 352, 317 and 328 thousand a second before, and 349, 355 and 333 after. That is inside the range, so
**no gain is shown**, and neither change was timed by itself. The profile had promised about 6 of 58 µs. An attempt with `speed 100000 held` showed
nothing either: that mode stores 1.9 bytes a payment, so almost none of its holds is placed.

A cheaper hash for comparing a repeat's values was passed over. It is on one node of twelve, and a collision would be a wrong answer.

## Old ids

Three replicas and three keepers, with 600,000 payments from one file.

| | before | after | goal |
| --- | --- | --- | --- |
| a scattered look-up: the node's processor time, µs | 221, 242, 229 | 125, 122, 131 | 40, **missed** |
| bytes read for it, kB | 206, 206, 207 | 31, 31, 31 | |
| paying the file: all nodes' processor time, s | 13.6, 15.0, 13.4 | 13.5, 13.1, 14.4 | |
| `pay --resume`, the same | 26.5, 29.3, 27.9 | 22.4, 21.5, 24.7 | as paying, **missed** |

A block has no table of its records. But each begins with its seqno, so a reader interpolates, and corrects itself by what it finds. The tile's hash
judges the guess, and a wrong one leads to the whole block. That gives the first two rows. A bucket is now bisected and no longer unpacked, which is
most likely the last row's gain.

What is left of a look-up is mostly its tile: 256 leaves at 0.3 µs of SHA-256 are 80 µs. Reaching 40 needs hashes of smaller subtrees in each segment's
index, and so a new format. A resume still opens a run's file and hashes a bucket of 5 kB for each id. Taking a found id's neighbours in the ledger for the
next ones would avoid that, but an id that was forgotten and used again could then get its older result.
