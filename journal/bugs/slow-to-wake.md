# A Python bank that had slept through recoveries ran out of patience

Found by the checker, with `--sites`: "the first call of a bank that slept" got no answer in its 2 s, on a busy
machine. Nothing was lost, and `kedge follow` from the same state succeeded.

**Cause.** Before it follows an approved recovery, a bank asks whether an identity that was left still commits. Since
[distant nodes were no longer taken for dead](slow-is-not-dark.md), it asked at every URL under every such identity, each with a
thread and a handshake of its own, and the check of every node did all that again. Each check also verified the same
lineage. Python's threads share one core, so the call spent its time computing. The longer waits played no part:
the old addresses refused at once.

| after four recoveries, at a load of 200 on 32 cores | connections tried | the first call |
| --- | --- | --- |
| 0.3.0 | 50 to 150 | 0.2 to 1.4 s |
| with the bug | 350 to 490 | over 2 s, 5 times in 5 |
| now | 60 to 150 | 0.3 to 0.9 s |

**Fix.** Each URL is called once, and the certificate that it shows says under which identity to ask. Checks that run
side by side share one inquiry, and one verification of the lineage. Sharing the inquiry alone left 1.0 to 1.3 s. The
same replicas are asked, and given as long. A question that a fork cuts off now fails the inquiry, where it had counted
as a dead replica's silence.

The Rust client has one connection to each address, which all its questions share, and needed no change.

**Cost.** A client keeps the last four lineages that it verified.

**Tests.** `field/following/test_client_wakes.py`, `python/tests/test_sharing.py`.
