# Earlier figures: what keepers cost

Five keepers beside `sites_needed = 3`, in turn, with 14 Rust banks and random ids. A cell has each run. The host was busy during the third.
The figures are of a build of 0.5.0 from before commit 52a48ed, which did not yet compress blocks; see [the peak](earlier-figures-peak.md#with-keepers-and-on-a-slow-link).

| | round trip | `sites_needed = 3` | keepers |
| --- | --- | --- | --- |
| a payment's p50 at 30,000 a second, ms | none | 10.5, 11.0, 49 | 16.5, 17.9, 79 |
| | 30 ms | 70, 73, 122 | 114, 113, 260 |
| its p99 | none | 31, 39, 436 | 52, 73, 490 |
| | 30 ms | 119, 118, 254 | 204, 182, 782 |
| a read's p50 meanwhile | none | 2.4, 2.5, 9.3 | 3.7, 3.8, 21 |
| | 30 ms | 66, 66, 89 | 68, 69, 118 |
| the peak, in thousands a second | none | 216, 205, 93 | 142, 126, 55 |
| | 30 ms | 221 | 126 |

These figures are from before a keeper synced its `pledge` too, which adds a second, small sync. The limit is one round trip and one sync. On a quiet host the median payment takes 6 to 7 ms longer nearby, and 40 to 44 ms longer at 30 ms. The p99 grows by more, so there the limit is **missed**.
A read takes no further trip. The peak falls by 34 to 43%, but here the keepers share the replicas' cores and their one disk.

## When keepers fail

One run each, at 30 ms and 30,000 payments a second. The goal is no gap over a second.

| | longest time with no answer, s | p50 before and after, ms | p99 before and after |
| --- | --- | --- | --- |
| one is killed and restarted | 0.02 | 115, 108 | 168, 140 |
| two answer 300 ms late | 0.09 | 112, 110 | 169, 305 |

Replacing a keeper takes a recovery, whose pause has not been measured on a quiet machine.

Two slow keepers leave the median as it was, but every pause of the other three then shows.

## Method

That of [a disaster on one machine](earlier-figures-regions.md#method).

```sh
kedge bench regions nothing --only-rust --accounts 100000 --seconds 3   # --round-trip 30; --without-keepers
kedge bench regions nothing --peak --batch 8192 --mtu 65535 --accounts 100000 --seconds 3
kedge bench regions keeper-restarted --only-rust --round-trip 30 --accounts 100000 --seconds 3   # or keeper-replaced, keepers-slow
```
