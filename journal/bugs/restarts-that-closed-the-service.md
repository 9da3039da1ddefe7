# Restarts that closed the service

**Found by** models, testing the core and trying the admitted limits. The first case was a regression of [our own fix](ended-identities.md).

| how it showed | cause | fix |
| --- | --- | --- |
| The only node of a needed site was restarted cleanly while another site was down, and stayed out. | It had no witness that it was not fenced. | It leaves a token, as a replica does that the majority depends on. A spare may too. A fence voids the token. |
| With three of seven down, a second clean restart before `open` closed the service. | The first token was spent, and only a cleared replica left one. | One that the same leader has vouched for leaves another. One that was stopped while it showed its token shows it again first. |
| The leader was the third of seven to fail, and a fourth was restarted cleanly just then. | It stopped before the election, so nobody took its token and nobody could be elected. | A stop waits, for up to 5 s, while an election can be won. |
| With three of seven down, a clean restart closed the service if another replica took over 300 ms to answer, or if the leader stopped and syncs took 250 ms. A later model found both. | The leader took the slow one for dead, and so the token for useless. The stopping leader waited 2 s for an election that needed its vote. | Those that payments cannot do without get a second more. The slow disks are not mended. A wait of 5 s for the election still failed in 4 of 10 restarts, as when the vote was split, and the simulation found stops that hung when a majority stopped together. So we undid it. At a round trip of 300 ms the token is left, but one restart in three had not caught up after 45 s. |
| A voter was down while all the others were replaced, and never rejoined. | It called machines that were gone, and turned the new ones away. | A replica shows the rosters to a member that does not answer it, which so learns whom to call. They reach back four recoveries, which it may have missed too. Waiting to be turned away failed now and then, and always if the old machines were dark. We did not push the grant: a removed replica can sign one. |
| Replicas that all restarted with too few sites could not lower `sites_needed`. | Nothing was applied, so none was cleared, and only a cleared one took a request. | A leader with a majority and too few sites takes the change that would end that. The sequencer checks the key against its committed log, as always. |

**Cost.** Every clean stop first asks the leader whether it still leads. A stop of a lone site's node waits up to 0.3 s for the leader, and one beside a leader that has lost its majority or its sites a second more. An image of its whole machine that is made during such a stop
holds the token, and would undo a later fence, as any image of it did in 0.3.0.

**Tests.** `field/availability/test_restarts.py`, `field/availability/test_lowering_sites.py`, `stories/planned_stops.rs`, `model/lone_sites.rs` and `model/main.rs`.

## Waits that cannot be ended safely

In each, the replicas that answer are in a state that a harmful history leaves them in too, so any rule that ends the wait acts in both.
The harmful one is an image of a whole machine, which takes back all that a node could note.

| wait | the same state is reached when | the model | what ends it |
| --- | --- | --- | --- |
| One of seven is down, and three crash. | The four had gone on behind a cut, three were put back, and the fourth is still cut off. A roll call loses their payments. | finds the loss with `SilenceIsNoRestart` off | start the one that is down, restart a fourth, or recover |
| Three are down, and two of the other four are stopped cleanly and return. | The two had held a roll call with the three, paid, and were put back to their stops. | by argument; it is the first case, with two images | start one of the three, or recover |
| One is stopped cleanly while all is well, and three fail before it returns. | It and those three were fenced as a bare majority, and it was put back to its stop. | `tokens.rs`: a token for every stop either forks, or refuses recoveries that could be made | the same |
| The only node of a needed site crashes while another site is down. | A recovery fenced both sites, and the node was put back. The old leader pays again. | `lone_sites.rs`, with `Word::ItsOwn` | bring the site back, or lower `sites_needed` |
| The last running node of a larger site restarts, cleanly or not, while another site is down or every site is needed. Its mate may be a dead replica that is being replaced. | A recovery fenced the whole site, and the node was put back from an image, which may be from that very stop. | `lone_sites.rs` finds, for each such wait, a fenced state with the same machine and the same leader | start another node of its site, or bring a site back. Lowering `sites_needed` takes a majority, which three down leave only with that node |
| After a total restart, with one site down, a needed site's last node starts after the roll call. | As after a crash, where the old side has restarted too. | the same | bring the site back, lower `sites_needed`, or restart the replicas together |

The pledges would tell the first case from three rolled-back data directories. We did not use them for that, since three images
lose nothing there today.

Release 0.3.0 reopened in the last case if the node was a site by itself. A roll call still takes such a node with no witness, so one that
is put back from an image, and starts within half a second of replicas that a recovery took for lost, gives them their site. That
is by reading, and is a case of lost replicas that reopen. Calling the roll again for a latecomer would end the wait, and would stretch
that half second without end, so we did not.

We once ended the wait of a larger site with a token, and [undid that](token-undid-a-fence.md).

Where a lone node is taken back with no witness, its image undoes a fence. If every site is needed, that is after any restart: the leader sees what it would after a crash of
that node, and the other choice is that any such crash closes the service. Otherwise it is an image from a clean stop, whose token the leader has not seen again: that is bit for bit the node
that returns from that stop. `field/rollbacks/test_open_images.py` has the first, as expected to fail.

`field/availability/test_open_restarts.py` has each wait, as expected to fail.
