# A loss was dated too late beside a tail that most disks held

**Found by** a test on a busy machine, where an extra election changed its scene.

Five of seven machines and every keeper went back to images. They reopened in an earlier term than the service had reached, acknowledged one block, and died before a later block had signed that commit. Then the keepers were lost. The last resort kept the other two disks' history, which had the later term and the higher commit point. It took the block for a deposed leader's tail, and recorded a loss after seqno 158. The 200 lost payments began at 119.

**Cause.** An election explains a tail only on a minority of the disks. A leader who commits in its place overwrites it on a majority.

**Fix.** If a majority of the replicas' disks end in something that the chosen history lacks, the loss is dated from their commit point at the latest. The choice itself is unchanged, so the rule can only move a date earlier.

**Limit.** If some of those disks are gone too, nothing tells the block from a tail. A bank that was told of it still halts at the right seqno.

**Test.** `a_loss_begins_before_a_tail_that_most_disks_hold`, in the model of the recover command.
