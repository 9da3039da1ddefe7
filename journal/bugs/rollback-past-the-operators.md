# A rollback of every disk gave a revoked operator the service back

**Found by** a model, testing the core.

**How it showed.** An operator's key was rotated, and every data directory was put back to before that. The service reopened with an alarm, and the revoked key
listed an auditor. A spare that was away kept the lost history's operators, and gave its status to a key that was revoked afterwards.

**Cause.** After a total restart the roll call goes on without what the notes beside the keys tell of. One identity then had two histories of its operators.

**Fix.** Each answer to the roll has the operators that its node last noted. The roll call does not go on without its marks if the candidate's log ends with others than
the last such note or any from beyond its end, or lacks an approved plan that one of them counts. The status says so, and a recovery takes the operators from the notes. The check is made only where the marks have shown already that every disk
was rolled back, so it can close no other service, and it grants no vote that was refused before.

A first version compared seqnos. A model that attacked it reopened the service from a longer log of another history, and kept it closed although no change was lost.
It also had the recovery say `lossless`, with no alarm, when all that was lost was newer than the marks. The closed replicas now raise the alarm too.

A second version let a note count only once it was marked. The recovery still said `lossless` where a spare held all that was marked, and an unmarked note hid an earlier revocation. The
recovery now [weighs the pledges](last-second-of-a-rollback.md), so a note counts at once. That version also went by the note with the highest seqno alone, which a spare had from a
lost history, and let a spent approval count again.

The third version stopped marking such a change at once. Its attacker then reopened the service: one of three replicas was down, one went back as a whole image, and one lost its data, 0.2 s after
the note. So the mark is made at once again. That script then held four times in four. It depends on timing, so it is no test of the project's.

We weighed reopening, and refusing only the revoked key. The ledger would still list it, mirrors would serve it, and its approvals would count.

**What is left.** Images of every replica's whole machine take the notes back too; that test is expected to fail. A change is noted as it is applied, and its answer does not wait for that; if
every replica stops sooner, the service reopens with its alarm. That test is expected to fail too, and no fix was tried. Banks' and auditors' keys are not noted at all.

**Cost.** Such a rollback takes a recovery that accepts the loss, and banks halt. An answer to the roll is longer by the operators' keys.

**Tests.** Those from `test_a_key_that_is_revoked_after_every_disk_went_back_stays_out` on, in `field/rollbacks/test_old_services.py`. Three that expected the service to reopen now expect it to stay closed, and recover.
