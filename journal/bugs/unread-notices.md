# An archive that could not be read passed for one with no notice

**Found by** a model, with an archive that took 1.2 s for each request. Lost replicas waited one second for the
[notice](../decisions/notice-of-a-recovery.md), dropped the late answer at every look, and settled payments for good. An archive that
was down or not mounted did the same.

**Fix.** A look now has three outcomes (`rules::roll_call::reopening`). Without keepers, a roll call goes on only after the archive has
answered, under this ledger's marker, that it holds no notice. A candidate that cannot read it asks the other nodes to.
The look of a running replica has a task of its own and no limit.

| weighed | verdict |
| --- | --- |
| A longer wait | moves the edge |
| Skip the wait after a short stop | rests on a clock that an image or a wrong date defeats |
| Wait for any configured archive | one that was never used cannot hold a notice, and could never be marked by a closed service |

**Cost.** A service without keepers whose replicas all restart while its archive is away stays closed, until the archive is back,
`kedge archive init` marks a new one, or a recovery runs. A replica that wakes from a freeze waits 15 s at most. Running replicas never wait.

**Tests.** `field/rollbacks/test_unread_notices.py`. Two older tests needed a reopening beside an unread archive for their set-up. One now
withholds only the notice. In the other the bucket answers about notices, and stays silent about all history.

## A revocation just before a rollback

A change of the operators was acknowledged up to 50 ms before any replica noted it beside its key. The leader now notes it first. The old
test undid the notes after the answer to imitate that gap. The new one kills the replicas as the answer arrives, and failed in two of three
runs on 0.4.0.
