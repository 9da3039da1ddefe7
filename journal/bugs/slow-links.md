# Time limits on slow and long links

## The problem

Three failures on real processes behind a shaping proxy (`field/availability/test_slow_links.py`), all in 0.1.0:

| link | what happened | cause |
| --- | --- | --- |
| 600 kB/s | An emptied or lagging replica never caught up. | A 4 MiB read or append takes 7 s, and had 5. Giving up also ended the connection, so every attempt began again from nothing. |
| 180 ms round trip | The service did not reopen. | The roll's 500 ms had to cover TCP, TLS and the call: three round trips. Giving up cancelled the handshake too. |
| a pause of 0.4 s | A 504 for a payment that was in no log. | openraft refuses an entry once no majority has answered for 350 ms. The block had been executed, and its callers were dropped. |

## Options

**Longer limits.** Any number fails on a slower link, and each also delays noticing a dead machine. Not built.

**Smaller messages.** One entry can be 16 MiB, so this cannot be enough. Not built.

**Counting the sender's own writes as progress.** Buffers on the way take megabytes at once, and then there is no sign for the seconds that they take to drain. Writes into a dead connection also succeed for a while. Not built.

**The receiver reports progress (chosen).** While a frame is unfinished, its receiver says so four times a second, and a caller's limit runs only while nothing moves. Replies to *later* calls do not count, or one stuck call would hide behind a busy connection. Each call is also allowed the time that its connection's handshake took, and a handshake outlives the caller that began it. A mirror that asks another mirror keeps a fixed limit, since that peer could trickle for ever.

For the lease there were two designs. Our own election timer, with the library's lease set very long, would follow any round trip, but it means writing pre-vote again beside the library's. Offering the refused block again is a few lines and leaves elections alone, so it was chosen. Its price is a limit: the lease can never hold if a majority is more than 350 ms away.

The sequencer now learns of each block that Raft appended it before it makes the next. Working that out afterwards from the log looked simpler, but is wrong: a block that is missing from our log may have been appended, sent and then truncated, and can still commit elsewhere. Only Raft's own refusal shows that it never left.

Two more limits hid behind these, found by reading the library: a read's wait for its heartbeat defaults to the lease, and a new leader began to connect for heartbeats only after it had won, two round trips too late for its followers' timers.

## Result

On a machine that was busy with builds, all three cases pass, and so does a round trip of 300 ms with a restart, an election and a recovery. The emptied replica's whole test takes 10 s, of which the link alone needs 8.

## Beyond 350 ms

A model, testing the core, found that no leader lasts at a round trip of 600 ms, and that no page gave a limit. On three real replicas,
330 ms worked and 400 ms did not: the term rose every few seconds, and after a restart each said that it was catching up with the leader.

**Not mended.** The library's one setting is both the lease within which a leader takes entries and the time for which a follower refuses
other candidates, and it is fixed when Raft starts. To raise it would slow every failover by as much. Our own elections, as above, would
free it, but they replace the votes of every service for the sake of links that are longer than half the way round the Earth. Nothing is lost meanwhile.

**The status** now gives the reason. A replica whose term has risen twice in ten seconds times its round trip to a majority.
Both tests are in `field/availability/test_slow_links.py`; the one that pays was expected to fail, until [the timeout became a setting](../decisions/leader-timeout.md).

## One heartbeat for each round trip

On a machine with 25 runnable threads for each core, the test at 300 ms went through 34 terms in three minutes, and a restarted replica was
never vouched for. The library sends a heartbeat only when the last is answered, so a follower heard one every 300 ms and asked for votes when
it came 50 ms late. The leader's lease counts from the sending and had mostly run out too, so the leader granted them.

A heartbeat is now repeated every 50 ms while it travels, if that follower has lately answered within the lease. Without that condition, a
leader that is too far to take entries would never be deposed. A mean of 50 ms was added at random to each way, and the leader was stopped and started:

| | terms used in three runs | payment within 30 s |
| --- | --- | --- |
| before | 16, 11, 12 | 2 of 3 |
| after | 3, 6, 1 | 3 of 3 |

With a mean of 75 ms few round trips are within the lease, and one run of each missed a limit (17 and 16 terms). That needs a longer `leader_timeout`.
