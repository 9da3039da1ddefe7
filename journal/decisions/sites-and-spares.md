# Warm spares, and entries that wait for enough sites

## The problem

With sites of 3, 2 and 2 replicas, the two near sites are a majority. Losing them could lose acknowledged payments, and the machines that a recovery opened on were empty.

## What a spare is

| option | verdict |
| --- | --- |
| A mirror that keeps the log | It would need its own durable term, fence and suspicion to count for a site, which is Raft's follower written twice. |
| A voter | Changes every quorum, and holds the service key. |
| **A Raft learner running the replica's own engine** | Chosen. Terms, fences, clearance, history and recovery steps come for nothing. |

The key turned out to be used in four places beside signing blocks: the HTTPS certificate, snapshots' receipts, grants and banks' receipts. A replica now signs the first two for a spare, and a spare does neither of the others. A keyless node answers the roll as not cleared, so that it is never made a voter or a candidate before it has fetched the key; the message could not gain a field.

## Where `sites_needed` is enforced

| option | verdict |
| --- | --- |
| Hold followers' answers back from Raft until enough sites have answered | The fewest lines, but heartbeats stall too, so the leader is deposed. Worse, no barrier commits, so the restarted spares whose site is missing can never be vouched for. |
| Wait at each output: replies, reads, feeds, seals, signed commit points | Five places, and the sixth would be forgotten. |
| **Raft commits as ever, and applying waits** | Chosen. openraft's `enable_relaxed_read` makes a leader announce only what it has applied, so followers need no new message. |

The price is a sequencer that works while nothing is applied. It starts from the executed end of the log, answers a barrier when a majority has it, and lets a change of the number past a full pipeline. Spares are added to the membership from the newest block's directory, or a service that needs their site would never release the entry that lists them.

Our first rule released everything under the newest number. A lowering that never commits would then have released the payments ahead of it from two sites. Each block now counts under the sites that it leaves. The model (`sites.rs`) catches that, and five other omissions.

A barrier that needs no sites lets a fenced and rolled-back spare rejoin. Requiring enough sites without it would stall whenever the spares' site restarts while another is dark. So one other node of its site must say that it is not fenced. A site of one node has no such witness; that limit is in the manual.

The first lowering passed its test by luck. A client checks its checkpoint on each connection, and a plan needs the directory's version; both are reads, which such a leader refuses. The command now takes the version from the leader's status, and sends that one change with only the certificate checked.

Not done: lowering the number after every replica has restarted with too few sites. Nothing is applied, so none is cleared, and it takes a recovery.

## Format 3

It has format 2's layouts under new frame versions, so that 0.2.0 says "newer format" and keeps its log, where an unknown change would have read as damage. We nearly put 3 in the status's `format`. The Rust client of 0.2.0 parses that as an enum, and takes a node whose status it cannot parse for a failed one. So `format` is that of the leaves, and `storage_format` is new.

## Failing over

openraft stands after its lease and then a random timeout: 550 to 700 ms. We did not shorten both: an election takes two round trips, and we support trips of 180 ms. Instead the voters ask for pre-votes in turns of 20 ms from the end of the 350 ms lease, and Raft's timer remains behind that. A majority must still have heard nothing for 350 ms, so one slow follower causes no election. With seven local replicas at 1,000 payments a second and the leader paused, on a busy machine, the longest silence was 603, 666 and 604 ms in 0.2.0, and 482, 439 and 416 ms now (`kedge bench payments --accounts 10000 --rate 1000 --seconds 4 --fault pause-leader`).
