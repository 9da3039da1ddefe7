# An atomic decision did one thing signed, and another unsigned

**Found by** a model, following earlier testers' leads.

A bank confirmed one hold, and then that one and another in an atomic request. Signed, the second stayed held, as the manual says. Unsigned, it settled.

**Cause.** Signed requests need the stricter rule, since no keeper could tell that an omitted hold has ended. It was applied to them alone.

**Fix.** Both follow it: unless every hold is open, none ends.

**Test.** `an_atomic_decision_ends_no_hold_beside_one_that_has_ended`, and the model of holds, which had the old rule.

**The checker** ran unsigned, and had learnt the old rule: it let a refusal fail only beside a hold that had settled. It now also expects that beside one that has expired, as the manual says.
