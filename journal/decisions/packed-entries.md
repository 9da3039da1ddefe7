# The leader compresses each block once

## Problem

The leader sent each block plain to six followers and five keepers. For a payment of 300 bytes with an id, those eleven
copies and the bank's JSON come to about 4,100 bytes. So the roofline of a link of 125 MB/s is 30,500 payments a second,
which is only the ordinary rate. The leader reached that with under one core busy.

## Choice

An entry of 4 KiB or more is compressed with Zstandard at level 1, by whichever sender needs it first, and the others
share the result. A replica of 0.4.0 gets it plain. Disks hold what they did.

This change alone, in turn, with the commands in [Peak](../measurements/earlier-figures-peak.md#with-keepers-and-on-a-slow-link), on a busy machine:

| | plain | compressed |
| --- | --- | --- |
| 125 MB/s: thousands a second | 30.7, 30.6, 30.4 | 59.8, 59.8, 59.7 |
| the leader's busy cores | 0.85, 0.73, 0.74 | 1.27, 1.26, 1.26 |
| no limit: thousands a second | 291, 233, 295 | 283, 299, 266 |
| the leader's µs a payment | 9.8, 11.2, 10.4 | 9.6, 10.8, 10.0 |
| the largest replica's MiB | 697, 727, 776 | 811, 733, 687 |

With no limit the difference is within the noise, so there is no switch. The effect on a single payment's latency was not measured.

Without keepers, and with `--references short`, the peak was 1.14, 1.14 and 1.22 million a second plain, and 1.19, 1.20 and 1.26 million compressed.
The leader's cores fell from 5.7 to 5.2, and its memory rose by about 75 MiB. That build also had [feeds that read past a seal](pace-of-feeds.md).

## Not tried

- **One copy for each site, relayed there.** The link is still full, at 2,100 bytes a payment. For 150,000 a second that
  must fall to 830, which only fewer copies can do.
- **Compressing each connection's stream** needs no shared memory, but does the work eleven times.
- **Cheaper single payments.** One profile with ids and keepers was flat. The HTTPS threads took 42% of the leader, and
  the runtime's workers 54%. The largest items were the kernel's waking and switching, about 10%, and the allocator, about 9%.
