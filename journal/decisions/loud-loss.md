# Making a loss loud

## The problem

With two rolled-back disks, five replicas can reopen without committed payments. The good disks then rejoined, let Raft cut their logs, and raised no alarm.

## Entry ids are not enough

The first idea was to refuse any append that conflicts with an entry under the signed commit point. It has two flaws.

- Disks that are rolled back across a restart hold the same roll call again, and elect a leader in the *same term*. Its entries then have the lost entries' ids, and Raft sees no conflict.
- Nothing signs an entry's id, so an edited file could stop the service.

A random jump in each roll call's term would mend the first only. So a conflict merely raises a doubt. The leader settles it by its root at the follower's commit point, which both have under the identity's signature. Every replica that rejoins asks too, at the cost of one round trip.

## What the simulation found

- The same replica was elected in the same term, and was idle. Its heartbeats matched the good disks' logs, which had only been cut off, and nobody asked. Now a leader whose commit point is behind a follower's raises a doubt, and a finding lasts only a second.
- Two witnesses searched for the last shared seqno at once. The first to finish stopped the leader, and the second reported 166 where the answer was 177. A report now says whether its search was complete, and a complete one wins.

## What the operator accepts

`--accept-loss-after` takes the last *shared* seqno, not the end of the chosen log. The new history may be longer than the lost one, and a bank that read the lost transactions must be told even so.

A recovery that finds both histories before any replica has compared them sees the loss only if the lost one is the longer.
