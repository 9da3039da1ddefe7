# A leader that was cut off from the keepers got a seat

**Found by** the simulation, when a change to the keepers moved its timing. Two replicas went dark, and the leader lost its links to three keepers. The unattended recovery seated it, and it won the election. The service stayed closed for 11 s more. That happened in 9 seeds of 60, none of them among those that are usually run.

**Cause.** In an outage a node reports only links that have worked lately. But a leader gives its majority up later than the keepers report silence, so it saw no outage, and reported old links as working.

**Fix.** A node counts as led only while a majority of the voters also answers it. All 60 seeds pass.

**Cost.** Such a node's links are tried before the fence, as the others' are. **Test.** `a_replica_that_loses_the_keepers_as_the_others_go_dark_gets_no_seat`.
