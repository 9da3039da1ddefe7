# An identity that a recovery had ended paid again

**Found by** three models: testing recoveries, following the manual, and trying the admitted limits.

| how it showed | cause | fix |
| --- | --- | --- |
| Every replica lost power, and the service was recovered onto its spares. The replicas came back, reopened and settled payments. | They heeded only a successor that they could follow, and nobody had signed for this one. | Before a roll call, and every five seconds while it commits, a replica asks the listed replicas and spares. Each must prove its key. One that runs under a successor which is no drill fences the asker for good. |
| The same, after a recovery from the archive onto machines that the old ones never knew. | They had nobody to ask. | A candidate also asks the addresses in the archive's newest epoch. It believes only an answer that proves itself, as enough approvals do under `banks_follow = "approved"`. |
| A fenced replica that was a site by itself had its data rolled back, and gave the old leader a third site. | The fence lay only in the data directory. | It is noted in `marks`, beside the key, too. |
| The same, from an image of the whole machine. | A leader vouched for a lone node on that node's own word. | It needs enough other sites at work, which shows that no recovery has shut the identity out. |

A mirror's word, or a later epoch in the archive, ends nothing unless it proves itself: anyone can mint a link, and could then keep
a healthy service from reopening. For the same reason only a candidate or a replica that commits asks. Any other may have an old
list, with a machine on it that has since been removed.

**What remained** is in the entries on [the notice](../decisions/notice-of-a-recovery.md) and on [restarts](restarts-that-closed-the-service.md). A lone node
that every payment needs can have no witness, and is still taken at its word.

**Cost.** A roll call waits up to a second for a listed node that is dark, or an archive that hangs, and a few more if the archive names a later epoch. A lone node that restarts while another site is down
stays out, and payments stop, until that site returns or `sites_needed` is lowered. A fenced replica no longer rejoins when its
disk is emptied.

**Tests.** `field/rollbacks/test_old_services.py` and `stories/old_services.rs`.
