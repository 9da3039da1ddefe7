# A false end of a segment dropped payments, or stopped every recovery

**Found by** a model, following leads on recovery.

**How it showed.** A block in the archive or on a mirror was given a `closes` field. Beside two lagging replicas, the recovery dropped its 31
payments, and recorded a loss that began after them. With no replica left every recovery failed, and blamed an innocent machine.

**Cause.** Nothing signs `closes`. The block passed every check, failed to execute, and was taken for a faulty leader's. No other copy was tried.

**Fix.** Ending an epoch derives `closes`. The machine that found a history executes it before the fence; a copy that still fails is cut in the next
search, so another wins or the loss begins there. No block of a history in files is dropped as false, and no link is minted that ends before its loss begins.

**Not chosen.** Only to reject the copy would lose signed payments where it is the last one.

**Cost.** The first dry run or run executes the open segments once more, on one machine. At first that machine also restored the
whole state again, which `empty_machines_restore_the_state_between_the_dry_run_and_the_recovery` showed. It now tries the log on a copy of the state that it has.

**Test.** `test_a_false_end_of_a_segment_costs_no_payment`, `test_two_segments_that_pass_for_one_cost_no_payment`.
