# `apply` returned before the spares were warm

**Found by** a model, running the service as its operator would: `kedge status` said "0 of 3 spares are warm" just after `kedge apply` had returned.

**Cause.** The two commands had a definition each. `apply` waited for `open`. The status also wants `history_complete`, which a node says only after
it has read a sample of its segments. A node does that after each start, and after it loses its seat, so the two differed for a moment just after a change of seats.

**Fix.** Both use `verdict::has_all_history`. The test slows the sample down, so that the moment lasts seconds.
