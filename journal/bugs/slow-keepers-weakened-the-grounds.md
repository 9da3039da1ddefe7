# Slow keepers weakened a recovery's grounds

**Found by** the checker, on a busy machine. With all five keepers running, an unattended recovery recorded `majority_running` where `quorum` was due. Nothing was lost.

**Cause.** With three answers to its fence, a run gave the others 250 ms, and none at all if they had yet to answer its look. Syncs of 700 ms on two keepers
give the same record. The checker's own logs were not kept. It had just woken two keepers that slept through a recovery, and took them for ready while they still counted
under the old identity.

**Fix.** While the grounds lack a margin, a run waits for any live keeper that could give one, for as long as it takes to give a silent machine up. It does not wait for one that
is dark, or has refused its look. The checker waits until all keepers count under one identity.

**Cost.** A recovery waits up to 15 s more if two keepers' disks hang, or if two are loading their ledgers or fall silent in mid-run. With hung disks an operator's took 15.6 s.

**Test.** `field/unattended/test_faulty_keepers.py`.
