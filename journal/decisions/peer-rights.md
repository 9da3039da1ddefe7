# Where a peer's rights come from

## The problem

A replica believed any configured peer's answer to the roll, and admitted whomever that peer named. A replaced machine could so become a member, and be sent the new service key. Reading the code showed two more ways in: until an epoch's opening commits, the directory in memory is the parent's; and an unsigned membership entry was enough for the key.

## The options

| option | why not |
| --- | --- |
| Only the replica's own committed directory | An emptied replica has none, and one that is behind does not know the leader. |
| The directory at the end of the replica's own log | It must execute the log first, and that does not help an emptied replica. |
| **A list signed by the identity, with its seqno** | Chosen. It rides on each answer to the roll, and the newest wins. The last one is cached, so replicas at rest neither sign nor verify. |

## What had to stay

- The newest membership in a replica's own log still makes a peer. One that is leaving is out of the directory before it has stopped voting, and may be the leader. This never grants the key.
- A replica stores its grant. Otherwise replicas that all need each other's files after a power cut would all refuse each other.
- A removed replica keeps the key, and can sign any grant. Those that know of its removal ignore it. Only a recovery closes that for good.

A mirror has the same trap: a snapshot's directory may be an earlier identity's. It asks for no commit point until it has executed a block that the anchor signed.

## The way in that was missed

One seed of the simulation later showed a replaced replica with a peer's rights for 92 ms. The rights were as designed: the newest membership named it. The new leader had put it there. It makes the membership follow the directory, and did so as soon as it had a majority, while its directory was still the parent's. Any restart has the same gap, since a replica applies its open segment only once that is known to be committed.

With disks that take up to 100 ms, all 8 seeds failed, and each ended with the service stopped by a false report of a loss. A leader now edits the membership only once it has applied an entry of its own term (`Committed::may_set_members`).
