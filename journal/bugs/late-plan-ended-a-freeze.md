# An approved plan ended a freeze that came after it

**Found by** a model, testing the operators' rights.

**How it showed.** Two operators approved a plan to unfreeze an account. One then found a theft, and froze it anew. Another ran the plan, and the account paid. The account need not have been frozen when the plan was made.

**Cause.** A freeze needs no approval, so it ends no plan. The precondition guards only an attempt that is on its way, and the command asks for a new one.

**Fix.** The plan names the version of the operators' last request, as a plan to lift a stop names that stop. The leader refuses it if it would unfreeze anything, and one of its accounts has a later version. Versions keep up with the clock, so `kedge approve` shows that one as a time.

A second tester saved such a plan in mid-upgrade, where no freeze's place is recorded. No unfreeze is now planned before format 4 (`test_no_unfreeze_is_planned_before_format_4`).

**Cost.** Accounts share 1,024 versions, and a change of a limit moves them too. So a plan can lapse needlessly, most often one for many accounts. A version for each freeze would make the state grow.

**Test.** `test_a_plan_ends_no_freeze_that_came_after_it`, in `field/keys/test_controls.py`.
