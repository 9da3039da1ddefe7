# Earlier figures: a disaster on one machine

Fourteen banks send 30,000 payments a second to a service with five keepers, in places 30 ms apart. **No run lost or doubled a payment, and no bank halted.**
The figures are of builds of 0.5.0 up to commit 52a48ed, before most of that release's fixes.
See also [separate machines](earlier-figures-disaster.md) and [what keepers cost](earlier-figures-keepers.md).

## Nobody acts

Seconds from the failure, from the best run to the worst. One of them is `recover_after`.

| what fails | runs | the service opens | the last Rust bank pays | the last Python bank pays | all in flight are answered |
| --- | --- | --- | --- | --- | --- |
| two regions | 8 | 1.38 to 1.43 | 1.60 to 1.72 | 2.08 to **2.34** | 3.1 to 4.2 |
| all seven replicas | 8 | 1.36 to 1.46 | 1.61 to 1.72 | 1.90 to **2.35** | 2.9 to 3.3 |
| two regions, with a million accounts | 1 | 1.55 | 1.83 | 2.18 | 3.1 |
| all seven, with 50 mirrors | 1 | 1.40 | 1.61 | 2.11 | 3.1 |
| two regions are only cut off, with four banks | 1 | 1.44 | 1.71 | 2.27 | 3.6 |

The goal of 2 s is met for Rust, and **missed** for Python. It is set for the worst of 20 runs, which has not been measured.
The p90 was normal again by 2.25 s. After two regions fail, Python's last answers can take until 4.2 s.
The Python client has since been made quicker, but [compared with this one](../decisions/python-after-a-recovery.md) only at 10,000 a second, on a busy host.

A worker that was idle throughout, or is new and has only the old certificate, then needs 0.41 to 0.71 s for its first payment.
In the outage's first second a busy bank uses at most 0.10 of a core in Rust, and 0.27 in Python.

The banks that were cut off paid 1.0 s after their links were mended, and the old replicas were warm spares after 9.7 s. The last of the 50 mirrors opened at 5.4 s.

## By hand, beside 0.4.0

Two regions fail. Seconds from the dry run until the last bank pays, in turn. All banks use 0.5.0's Rust client, without ids.

| | each run |
| --- | --- |
| 0.4.0, with `sites_needed = 3` | 1.41, 1.41, **1.55** |
| 0.5.0, with keepers | 1.05, 1.13, **2.37** |

The host was busy during the third pair. The goal of half the time is **missed**.

## Method

One virtual machine (32 cores of AMD EPYC, one disk) runs everything. Seven replicas stand in three regions and five spares in a fourth. Each keeper, the banks
and the operator have places of their own. A place is a network namespace, and the benchmark delays every packet between two, so handshakes take their round trips.
A dark place is silent: nothing refuses a connection or closes one.

Eight Rust banks send 3,600 payments a second each, and two Python banks 600 each, from 16 threads. Two more of each language are quiet, and pay once in the outage.
Requests are [mixed](earlier-figures-payments.md#method), and ids are random. A bank knows only the first certificate and the replicas' URLs.

Each run has a new service, so its ledger is small: 100,000 accounts and 5 s of payments. It ends with [the audit](earlier-figures-payments.md#method), and fails if a bank has halted.
It needs Linux, root and `ip`.

```sh
pip install ./python
kedge bench regions two-regions --round-trip 30 --accounts 100000 --seconds 3 --runs 8   # or every-replica; --cut-off; --mirrors 50
kedge bench regions two-regions --round-trip 30 --accounts 100000 --seconds 3 --only-rust --ids none --by-hand
```

`--program FILE` runs another build. Each run prints its phases, and with `--logs` what every node did meanwhile.
