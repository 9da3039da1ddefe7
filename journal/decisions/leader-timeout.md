# A setting for replicas that are far apart

**Problem.** [No replica could lead](../bugs/slow-links.md#beyond-350-ms) if every majority was a round trip of 350 ms away. On three real
replicas, 330 ms worked and 400 ms did not. The Raft library has one time for both a leader's lease and a follower's refusal of other
candidates, and fixes it at the start.

| option | why not, or why |
| --- | --- |
| Raise it for everyone. | Every failover would be slower by as much. |
| Hold our own elections. | That replaces the votes of every service, for the sake of very few. |
| Make it the setting `leader_timeout`. | Chosen. The default stays 350 ms, and the status names the setting when a majority is too far. |

It goes up to 1 s, since many calls between nodes wait no longer. The wait for an answer to a roll call was a constant, and is now
ten sevenths of it, which is 500 ms by default.

**Left open.** It is in each `node.toml`, not in the ledger, so the operator must give every replica the same.

In `field/availability/test_slow_links.py`, the test that was expected to fail now sets 1 s. It pays, kills the leader, pays again, and
sees the old leader rejoin. No failover was timed at that setting. The commit is 5e7d4352.
