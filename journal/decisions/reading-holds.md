# How banks read holds

## Programs that know nothing of holds

Any bank can send a hold to any other, so a bank's program of 0.4.0 meets holds without having asked for them. That release's manual knew
two statuses, so such a program may add up every payment that is not `rejected`. Its Rust client fails on a kind or status that it does not know.

| option | result |
| --- | --- |
| list a hold as a `payment` with a new status | an auditor's program counts the hold, and again its ending |
| a kind of its own, on every page of `all` | sums are right, but one hold stops the payee's old feed of `all` for good |
| a kind of its own, and for a bank only under `kinds=holds` or `id=` | chosen |

An auditor's `all` must have no gaps, so it does list holds, and auditors upgrade first, as for ids. A decider that neither pays nor is
paid does not get the confirmation among its payments, since its program would take the money for its own.

A past account has no `held`. It would take a replay of up to a day's holds, and a statement needs only balances.

## Timing each call

Three replicas and three keepers, in a debug build, on 32 cores under a load average of 180 to 530. So only large ratios mean anything.
Before any change, the median milliseconds of seven calls (three for returns):

| call | HTTPS, 1 | Python, 1 | command, 1 | HTTPS, 8,192 | Python, 8,192 | command, 8,192 |
| --- | --- | --- | --- | --- | --- | --- |
| a payment | 13 | 11 | | 94 | 231 | |
| an atomic request | 10 | | | 129 | | |
| a hold | 11 | 12 | 99 | 148 | 251 | 480 |
| a decision | 13 | 12 | 68 | 87 | 190 | 253 |
| a return | 21 | | | 254 | | |
| a page of holds | | 2 | 69 | | 89 | 277 |

The commands use the Rust client, and their times include starting and connecting. Three things were changed. Old and new ran alternately.

| change | measure | old | new |
| --- | --- | --- | --- |
| a look-up ends at 8 MiB, and clients ask for the rest | a replica's growth for 8,192 ids with full attachments, MB | 322, 324, 323 | 30, 28, 31 |
| | that look-up, s | 0.9, 1.6, 1.2 | 1.5, 1.7, 1.3 |
| | one without attachments, ms | 230, 293, 222 | 254, 384, 253 |
| Python copies a `Decision` without `asdict` | its processor time for 8,192, ms | 97, 101, 113 | 37, 52, 58 |
| feeds of holds read in rounds of 5 ms, not 15 | from a hold's answer to its arrival, median ms | 9.4, 11.8, 9.3, 5.6, 8.8, 9.2 | 4.5, 6.7, 7.7, 7.1, 8.0, 7.8 |

The look-up was the worst gap: it reserved 8 MiB of the node's memory, and each bank may run two. Reading 512 ids at a time held the growth
to 21 MB, but doubled the time of an ordinary look-up. It now reads 2,048.

The shorter round should save 5 ms on average and 10 at worst. The load hid most of that. Feeds of holds have their own task, so other
feeds do not read more often. What that costs payments at full load was not measured.
