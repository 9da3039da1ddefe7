# A first write that was sent twice

On a busy machine, `kedge open-accounts` printed `exists` for a new account. A new client sends to any node while it asks who
leads. If the commit took over 200 ms, it gave that attempt up and sent the same bytes to the leader, which answered as to a
repeat. Nothing was applied twice, but the report misled, and tests that expect `opened` could fail.

| option | |
| --- | --- |
| Find the leader before the first write | Adds a round trip to every command, and a dark node delays it. |
| Never leave a follower that says that it commits | Also changes how long-lived clients fail over. |
| **Keep a new client's first attempt at its node for 2 s,** as at a silent leader | Costs those 2 s only if the node goes dark just after its check. |

With syncs that stall for 400 ms in every 500, 45 of 120 new accounts were reported as `exists` before, and none of 120 after.
A node that is silent for longer still leads to a repeat. Python's client leaves only a dark node, so it never did this.
