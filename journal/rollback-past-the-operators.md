# A rollback of every disk gave a revoked operator the service back

**Found by** a model, testing the core.

**How it showed.** An operator's key was rotated, and every data directory was put back to before that. The service reopened with an alarm, and the revoked key
listed an auditor. A spare that was away kept the lost history's operators, and gave its status to a key that was revoked afterwards.

**Cause.** After a total restart the roll call goes on without what the notes beside the keys tell of. One identity then had two histories of its operators.

**Fix.** Each answer to the roll says at which seqno its node last noted the operators. The roll call does not go on without its marks if any such seqno is beyond
the best log. The status says so, and a recovery takes the operators from the notes. The check is made only where the marks have shown already that every disk
was rolled back, so it can close no other service, and it grants no vote that was refused before.

We weighed reopening, and refusing only the revoked key. The ledger would still list it, mirrors would serve it, and its approvals would count.

**What is left.** Images of every replica's whole machine take the notes back too; that test is expected to fail. A change is noted just after it is committed, so one
that every replica crashes upon is not. Banks' and auditors' keys are not noted at all.

**Cost.** Such a rollback takes a recovery that accepts the loss, and banks halt. So does one to before a node's first note, though the operators did not change. An answer to the roll is a few bytes longer.

**Tests.** The last four of `field/test_old_services.py`. Three that expected the service to reopen now expect it to stay closed, and recover.
