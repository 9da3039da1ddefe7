# An identity that was passed over opened afterwards

**Found by** a model, testing recoveries. A way back was killed once it had published, and a later recovery passed it over. With no archive,
its machines restarted with its certificate and opened it beside the service.

**Cause.** Only the notice in the archive ended it.

**Fix.** The fence carries the identities that the recovery abandons, and each machine fences those too. Under approvals they must be in the plan.
A recovery that claims to lose nothing then counts that identity's disks again, and only those that show the fence. One with a loss fences
whatever answers.

**What the first fix broke.** Machines of the unopened identity that had missed a change of the operators refused their fences, so the run failed with the service closed.
A model found that, attacking it. The check of the approvers now needs those machines too, and refuses before the fence.

**Not chosen.** A fence step of its own would work on release 0.3.0 too, but each one resets a replica's attempt and its approval.

**Cost.** A last field in the fence, and two more synced notes for each such identity. A machine of the unopened identity that fails between look and fence
can now make the run refuse behind its fence, until it is back or `--supersede` is given. Its machines on release 0.3.0 no longer count.

**Tests.** `test_a_way_back_that_was_passed_over_does_not_open_afterwards`, with and without approvals and a loss. In the simulation, `stories/branches.rs`
races the opening against the recovery, and sees the identity open once this fence is left out.
