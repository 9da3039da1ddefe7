# `replica add` waited for a change that had been undone

**Found by** a model, testing unattended recovery.

**How it showed.** An unattended recovery made a spare of the newcomer while `kedge replica add` waited for its vote. The command never ended. Nor did `replica remove`, if another operator took the replica back.

**Cause.** Only the vote, or the node's silence, ended the wait.

**Fix.** Both end with `overtaken` once the directory no longer has the change.

**Cost.** One read a second while they wait.

**Test.** `test_a_command_ends_when_its_change_is_undone`, in `field/membership/test_handovers.py`.
