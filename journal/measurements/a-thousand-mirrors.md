# 500 and 1,000 mirrors

## The question for many machines

A mirror of 10 million accounts needs most of a gigabyte, so one machine of 125 GB cannot hold 500. If 500 and then 1,000
restart at once from old snapshots while banks pay, is the slowest current within twice a plain fetch? Do the replicas send
at most two snapshots' worth, and does the payments' p99 rise by half at most? Are all current within 5 s of an unattended recovery?

| goal | result |
| --- | --- |
| The slowest is current within twice a plain fetch | **Missed.** Over 98 s against a fetch of 30 s. The medians were 16 and 11 s |
| The replicas send at most two snapshots' worth | Met in all five storms: 0.24 to 1.00 |
| The payments' p99 rises by half at most | Met in the two storms that gave a figure: down 8%, and up 37%. Unknown for 1,000 |
| All are current within 5 s of an unattended recovery | **Missed.** 23 and 15 s from the failure, with 500. Not run with 1,000 |

## Method

A model ran this on commit 9c8345bc, after passing its script on one machine with 6 and 12 mirrors. Seven replicas, three spares and five
keepers each had a virtual machine of 4 cores, and the 14 banks shared one of 8. **Mirrors shared machines** of 8 cores and 32 GB, 10 or 20 to each,
with neighbours in the relay tree on different ones. Every two machines were 30 ms apart. The hosts are shared, and the network's tunnels
use the machines' cores. There was no archive.

There were 10 million Zipf-skewed accounts. A snapshot has 463 MB, and travels as 192. Banks sent 30,000 signed payments a second, with random ids,
in mixed batches. Before a storm every mirror was killed, its old folder was put back, and the page cache was dropped. An old folder was one or two
identities behind. Its mirror read 383 MB from the disk and fetched the 80 MB of balances, which travel as 14. Times are by the mirrors' logs.

```text
kedge bench storm --watch office --at TIME --accounts 10000000 --rate 30000 --ids random
kedge bench disaster --dir office --accounts 10000000 --rate 30000 --ids random --before 1 --after 14 -- WAIT
```

## Every storm

| mirrors | to a machine | disks | median, s | 90%, s | slowest, s | snapshots sent, unpacked | payments' p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 500 | 20 | empty | 47 | 89 | **126** | 1.00 | 395 to 365 |
| 500 | 20 | old | 58 | 91 | **127** | 0.66 | 342 to 469 |
| 500 | 20 | old | 47 | 108 | **over 174**; the last but one 155 | 0.34 | cut short |
| 500 | 10 | old | 16 | 25 | **over 98**; the last but one 73 | 0.24 | cut short |
| 1,000 | 20 | half old | 27 | 42 | **116** | 0.52 | cut short |

- **The storm of 1,000 was easier.** Banks sent 10,000 payments a second, and half of the mirrors had a current snapshot, so they fetched nothing.
- **Three storms were cut short** by our own time limits, before the benchmark had checked the states or printed its figures. In two of them
  one mirror had its snapshot and was still catching up. We do not know when it would have been current.
- **The p99** before a storm rests on only about 3 s of payments. The worst second of the second storm had a p99 of 1,417 ms.
- **Bytes** are summed from the mirrors' logs. As sent, the first two rows are 0.41 and 0.11 snapshots. The live feed is not counted: it was another 3.2 and 3.1 GB.

The floors were measured once, with 10 mirrors to a machine, on all 50 machines at once.

| in each mirror's place | fastest machine, s | median | slowest |
| --- | --- | --- | --- |
| a plain fetch of 192 MB into memory, from the next machine, on six connections | 8.0 | 11.4 | 30.4 |
| a plain read of the old snapshot from the disk | 2.8 | 4.4 | 6.3 |

That fetch is of a whole snapshot, and so is generous to a mirror that needs only the balances.

## Why the last ones were last

**They lacked processor time.** Following 30,000 payments a second costs a mirror about 0.22 cores, tunnels included. So 20 mirrors use over half of a
machine before any of them catches up. We had sized the machines by memory (a mirror holds 0.8 GB), which was the wrong guess. The median mirror
had loaded its snapshot after 10 s with 10 to a machine, and after 18 to 20 s with 20. The rest was catching up with the feed.

With 10 to a machine, the three slowest machines lost 45 to 52% of their cores to their hosts' other tenants. The 27 that lost under 10% were all
done by 27 s. With 1,000 mirrors the four slowest lost 47 to 56%, and the 21 that lost under 10% were done by 31 s. In the second storm, two of the
three slowest instead waited for their disks, for 30% of their time.

Falling behind makes more work: in the first four storms 19, 20, 1 and 5 mirrors fell too far behind the feed, and fetched a newer snapshot.

So these runs do not show whether a mirror with a machine of its own meets the goal. [The last such runs](earlier-figures-storm.md) took 9 s from old snapshots.

## After an unattended recovery

The five replicas of two regions were frozen by SIGSTOP, with `recover_after` at 1 s. Nobody read from the mirrors. Seconds from the failure:

| mirrors | to a machine | the voters are open | the last bank pays | a mirror has the new identity: median, last | it is current: median, 90%, last |
| --- | --- | --- | --- | --- | --- |
| 500 | 20 | 2.0 | 2.6 | 5.1, 21.1 | 9.5, 15.8, **23.2** |
| 500 | 10 | 2.1 | 2.6 | 5.5, 9.2 | 7.7, 9.9, **15.0** |

That is no better than the 14 to 19 s of 0.5.0. Only 77 and 190 mirrors were current within 5 s of the opening. None fetched a snapshot.

**Nobody tells the mirrors.** By the code, an operator's recovery calls each one, but an unattended recovery's plan lists none. The new leader
announces itself, and gives the lineage only to a mirror that already says it is astray. A mirror says so once a check has failed. Checks come about
every 10 s, and first wait out the frozen replicas. The last mirror of the first run found out in that way, after 15 s, and needed 6 s more to rejoin.

A small fleet suffers most, since the first mirror to find out tells the tree. On one busy machine, the last of six was current 16.1 and 11.1 s after the opening.
Twelve took 4.2 s, but that opening came 21 s after the failure, when they were already looking.

We did not try a fix. The obvious one is to give the lineage to any mirror that holds another identity. That alone would not meet the goal:
the leader calls 20 mirrors a second, and the median mirror then needed 2 to 4 s more to catch up.

## Answers

No loss or wrong answer was seen.

- After the two finished storms, all 500 digests equalled the ledger's evidence, and every mirror showed a payment that had just been acknowledged.
- The two recoveries' 843,496 and 881,702 payments were read back, each exactly once. No bank halted. The storms' payments were not read back.
- After them, 453 and 499 mirrors had the leader's digest. The others stood at the same last seqno but showed an earlier cut, since a mirror takes
  none while it catches up. We did not verify those digests: our look-up of the evidence failed for the leader's own too.
- A mirror checks each block's root and each of its cuts itself. None logged a wrong state in any run.

## 10,000 seeds of the simulation

The same machines first ran these, on the same commit, with seeds from 100,000 on.

| test in `chaos` | seeds | failed |
| --- | --- | --- |
| `the_promises_hold_through_random_faults` | 3,000 | none |
| `standing::payments_flow_beside_faults_that_stay` | 5,000 | none |
| `keepers::nothing_is_lost_no_id_pays_twice_and_every_hold_ends_once` | 2,000 | 100499 and 101201 |

In both, a recovery was refused with `TooFewKeepers`. Another model replayed them. One of a new service's three keepers had never yet counted
when the test wiped or spoilt a second. Two of three without a ledger is beyond the promise, so the refusal was right, and nothing was lost.
