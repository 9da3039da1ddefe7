# One operator stops payments with a plan that was never run

**Found by** a model, trying the limits that the manual admits.

**How it showed.** A recovery was approved during a power cut, and the service then reopened. One operator ran the plan on machines apart, with a copy of the
archive, and put its notice in the real one. Every replica stopped. Nothing was lost.

**Cause.** For a notice, a reopening makes a plan lapse only after an hour, and only where banks follow approvals.

**Why no fix exists.** The replicas see the same plan, notice and reopening when the recovery was real, and its notice was only late. They must stop then, or they
settle payments beside the successor. Dates on the approvals would not tell the two apart, since both precede the reopening. Only a second approval after the
run would, and lost replicas would go on paying until it came.

Keepers cannot tell them apart either, since a plan that leaves a notice goes without them. [The promises](../../docs/promises.md) state the limit.

**Test.** `test_a_plan_that_has_lapsed_closes_no_service`, marked as a known issue. Its twin is `test_lost_replicas_that_reopened_before_the_notice_came_stop_once_it_has`.
