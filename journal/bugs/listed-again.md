# A replica that was listed again erased its keys

**Found by** a model, testing the core.

**How it showed.** A replica was paused, removed, listed again as a replica or a spare, and woken. It could call only a replica that had missed the new listing. It erased its keys, and exited.

**Cause.** It read the old dismissal, and took one refusal with no leader's answer for proof that it was [still out](../decisions/removals.md).

**Fix.** It also needs a node that has caught up since the question to say that the directory does not list it. With no such answer it waits to be told again.
A listing that is acknowledged after that question comes too late, as one after the erasure does.

**Cost.** One more connection to each node before the erasure. Nodes of 0.3.0 do not know the question, so a replica that is removed while all others run that release keeps its keys until one is upgraded.

**Test.** `test_a_node_that_is_listed_again_keeps_its_key_if_one_that_lags_turns_it_away`, in `field/membership/test_removals.py`.
