# Single payments, and feeds beside them

## The problem

On separate machines 30,000 single payments a second had a p99 of 122 to 209 ms, against 16 in batches of 10.
On one large machine the leader uses 4.0 cores for them and a follower 0.6, so a leader with 4 is full.

## Each option alone

The leader's processor time is the figure, since one machine hides the shortage. "Quiet" is three runs of 7 s on a
machine that ran nothing else. "Busy" is runs of 6 to 8 s at a load of 47 to 131 on 32 cores, where blocks are
larger and everything costs less, so compare only within a column.

| option | the leader's cores, quiet | busy | p50 in ms, quiet |
| --- | --- | --- | --- |
| every payment to the leader | 3.97 to 4.16 | 3.21, 3.32 | 4.5 to 4.8 |
| a batcher in the client, at most one request every 2 ms | 1.83 to 1.88 | 2.15, 2.25 | 5.5 to 5.7 |
| callers spread over followers, a call to the leader for each request | not run | 1.64, 1.33, 1.18, 1.09, 1.18 | |
| the same, forwarded in batches (each run straight after the one above) | 1.35 to 1.39 | 1.36, 1.34, 0.81, 0.95, 0.94 | 7.0 to 7.4 |

Spreading gains most. Batching what is forwarded takes about a sixth more off, less than I expected: only one key's
requests share a call, because the leader paces a flooding bank and a call's answer waits for its slowest request.
That leaves a few requests in a call. It is always on, since a lone request does not wait.

Spreading is off by default: it adds 2.6 ms here, for nothing while the leader has cores. The batcher cannot be a
default, because a program that must survive its own crash has to number its requests itself.

## On separate machines

Seven machines of 4 cores, 10 million accounts, runs of 15 s on three sets of machines.

| design | p99 in ms |
| --- | --- |
| every payment to the leader | 129, 432, 250 |
| the batcher alone | 17.5, 20.1, 20.4 |
| spreading alone | 42, 47, 34 |
| both | 74, 30, 30 |
| mixed batches, to the leader | 41, 35, 40 |
| mixed batches, spread (one run) | 52 |

The order of the two is the opposite of what the leader's cores had suggested on one machine. Spreading adds a hop, and the
tunnels between these machines use their cores; the batcher removes requests instead of moving them. Over ten minutes
[the worst runs were worse](earlier-figures-payments.md#separate-machines) than these short ones, and no run met 20 ms. The tail
was not profiled there.

## Feeds

A feed that asks again as soon as it is answered costs a confirmation by a majority each time. On the busy machine
14 of them tripled payments' p50, so feeds now read in rounds, 15 ms apart, that share one.

| quiet, three runs | payments' p99 with feeds over without | delay in the feed, p99 in ms |
| --- | --- | --- |
| no rounds | 1.19, 1.06, 1.44 | 9.4, 7.8, 8.6 |
| rounds | 1.10, 1.29, 0.94 | 23.4, 23.8, 21.6 |

The gain is within the noise there, and the cost is plain. What I saw on the busy machine was mostly its shortage
of cores. The rounds stay because they bound what feeds can cost, and the delay is well inside its goal.
