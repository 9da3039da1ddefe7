# Restarted keepers settle rival last blocks by what they held while they counted

**Problem.** Cloned replicas leave block x on keepers 1 and 2, and y on 3 to 5. Some restart before they have noted a release. None of those can hold the ends of three others, so [none counted again](../bugs/keepers-with-rival-tails.md). One restart among the three was enough.

The logs cannot decide it. Perhaps y was acknowledged. Or x was, by 1 to 3, and keeper 3 was put back from an image and then sent y.

| option | verdict |
| --- | --- |
| A keeper that does not count takes no entries | No. Every restart would lag, and it leaves the case in the next row. |
| Each keeper notes what it held while it counted, and three such ends settle it | Not enough. An image is made of keeper 3 with y. It is rolled back, wakes without y, and confirms x. The image is put back. The model finds that loss in 14 steps. |
| As that, and a restarted keeper asks for its last start before it takes a new one | Safe on paper, and not built. Every waking would have two starts, and a recovery's record is refused if a start changes under it. |
| Leaders claim the keepers with a ballot, as in Paxos | Not built. Keepers would have terms, and each election would need them. |
| As the second, and every keeper remembers the last 16 starts of each other | **Chosen.** It changes nothing in a waking that meets no rival. |

**The rule** is `rules::keepers::settled`. A keeper *stands by* its end if it counts. A restarted one stands by the end that its last counting process left, if a majority of the others have stored its present start, and none since that it does not know as its own. To wake under a forgotten start it needed a majority of the others too, and the two meet. A point that a majority stands by has no released rival, for the same reason that three counting keepers may displace a branch. The three pass over x and wake. The other two then give way by the old rule.

**Cost.** One more small file, `keeper-proofs`, since 0.5.0 must still read the note. It is written when any keeper starts, and when its own keeper wakes. Payments and recoveries do not write it. Keepers of 0.5.0 prove nothing.

**What no rule can mend.** Two keepers hold x, two hold y, and the fifth holds neither and has restarted. It may have confirmed either, and been put back to an image from the same start. That takes `--disks-intact`, or an accepted loss. If the fifth has kept running, neither was released, but the four still wait for that recovery: none of them may drop a block on one keeper's word.

**Checked by** the model, with three keepers and an image from any moment: 1.4 million states in three searches. It takes all replies at one moment; that late replies are safe is argued from the start numbers, as for setting a branch aside. A search with five keepers and two rollbacks never finished, so it showed nothing, and was deleted. Five keepers are a scripted run of the model, a story of the simulation, and `field/keepers/test_rival_tails.py`.
