# Payments stopped although a healthy majority was there

**Found by** a model, testing the core.

| how it showed | cause | fix |
| --- | --- | --- |
| A partial cut left the leader without a majority, or without enough sites. | Its heartbeats held back the votes that the others needed. | It hands over to a current voter that reaches enough, if it does not itself. |
| The same, where the leader reached a bare majority of which one had restarted, or had a disk that hung. | That one answered the leader's ping, so the leader found that it reached enough. | A node answers only if it is cleared and its disk works, and a leader no longer counts a follower that syncs nothing. |
| The leader's disk hung. | The followers committed without it until its memory was full. | It hands over once it has synced nothing for five seconds. |
| Nobody could call the leader. | Nothing acted on that. | Idle nodes ask it for a commit point every second. It hands over once none has for five. |
| Only the leader's own site could call it, as behind a firewall. A later model found this. | Any one node's call showed that it could be called. | It also hands over if the voters that answer it and do not call are a majority, and then to one of those. |
| With syncs of 250 ms nobody was elected. | Each election was overtaken by the next. | A voter turns new candidates away for a few times as long as its last vote took to store, and for longer the later they come in order. |
| After a total restart all waited for a candidate that could not call out. | Nothing passed it over. | After four seconds the others decide as if it had not answered. |
| A site's disks hung, and `sites_needed` could not be lowered. | Heartbeats passed for work. | A node that syncs nothing of what it owes for five seconds does not count for its site. |
| A second lowering was always out of date. | The status gave the released version of the directory. | A leader that is short of sites gives that of its log. |

None of these changes who may vote or what is committed.

Raft's library can make a leader without a majority fall silent. We did not use that: it begins after 350 ms, and so would turn
every stall of a busy machine into an election.

**Waits that stay.** Three that crash beside one that is down, for the reason in [roll-call.md](../decisions/roll-call.md).

**Not mended.** Followers call only an idle leader, so one whose own site keeps it busy behind a firewall stays. A model found that too late; its test is expected to fail.

A replica that lacks its links to two sites wins the roll call after a total restart. It releases nothing, so nobody is cleared, and only a cleared
replica can take over. Such a candidate now waits nine seconds, so that the others pass it over, and so does one that reaches too few keepers. It does so only if another voter says
that it reaches enough. If the sites are really gone it stands at once, to take the change of `sites_needed`. No rule changes, since a candidate may always be slow.

One whose links failed just after it had won kept the service closed. It now asks the same question after four seconds, and restarts its engine, which is as safe as a crash. Among three replicas
nobody could be passed over, since every promise is needed. There the next candidate is now one with as good a log, and the first still promises.

With keepers, the winner stayed in 3 of 40 runs on starved cores. It took a connection that had opened before the cut for a link, since it only connected and made no call. It now needs each keeper's answer. A new connection for each check would do too, but a far keeper's handshake would outlast the check.

**Cost.** A hand-over takes about ten seconds from the fault.

**No false alarm.** Seven replicas of the release build of 34e876d took 2,000 payments a second for ten minutes, on a machine that other work
kept busy, and stayed in their first term. That was before the row on a bare majority.

**Tests.** `stories/partial_cuts.rs`, `field/availability/test_leaders.py` and `field/availability/test_lowering_sites.py`.
