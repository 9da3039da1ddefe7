# A forced removal waited for a replica that never joined

**Found by** a model, testing the core.

**How it showed.** A replica was listed, and never started. `kedge replica remove --force` of another did not return in 90 s, and that one went on voting.

**Cause.** A working replica leaves only once no newcomer is awaited, since the directory does not say which newcomer replaces whom, nor that a removal was forced.

**Fix.** The leader remembers whom a forced request removed without adding a replica, and lets those go. The command repeats the removal to each leader that awaits a newcomer, so it also ends
the wait of an earlier removal. The history is still handed over first, and a majority of those that stay must work.

**What is left.** A roster names only listed replicas, so all leavers go together, and a forced one waits with any that is not forced. Where approvals are required the repeat is refused, so a new
leader waits as before, and so does a removal that was first unforced. Both would take a new format. Removing the newcomer ends either wait.

**Cost.** None.

**Tests.** `test_a_forced_removal_waits_for_no_newcomer` and the two after it, in `field/membership/test_removals.py`.
