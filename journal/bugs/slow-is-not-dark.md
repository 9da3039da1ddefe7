# A client took a slow or distant node for a dead one

Found by models testing the clients over shaped links.

| how it showed | cause | fix |
| --- | --- | --- |
| A bank 90 ms from living replicas followed an approved fork | they had 250 ms for three round trips | one is dark after 1 s with no sign of life, and otherwise has 5 s |
| So did one that had slept through a lossless recovery, or called through a balancer | it asked only under the identity that it held, at the roster's URLs | it asks under each identity that an approved step has left, at its own URLs too |
| At 1 Mbit/s, or 600 ms away, the Rust client never finished | a question about the status had 2 s in all, behind the transfer | it fails after 2 s of silence. A long request that met silence is left alone for longer each time |
| Behind a balancer both clients stayed on a replica that was cut off | a refusal kept the connection | it is dropped after 2 s of refusals |
| Python hung once a thread had failed to start | the node stayed "being checked" | that is a failure, and so is a check that outlasts `timeout` |
| A forked Python child hung on a lock of OpenSSL's | a stalled handshake was taken to hold none, and went on just at the fork | a fork shuts its socket, and waits for its thread |

An upload gives no sign of life while it sits in buffers. Granting its time at the first attempt would delay every
long request when a leader loses power, so only repeats get it.

**Cost.** A bank follows an approved recovery once the old replicas have been dark for 1 s, not 250 ms. The time
for which it has already waited counts.

**Tests.** `field/availability/test_distant_banks.py`, `python/tests/test_retry_rules.py`, `python/tests/test_forks.py`.
