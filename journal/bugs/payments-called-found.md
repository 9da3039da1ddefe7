# A dry run called a bank's lost payment found

**Found by** a model, following up what the journal admitted.

**How it showed.** A dry run was made in one outage, and the bank called. The service came back without that node, took a payment, and was lost. The next dry run said `found: true`.

**Cause.** A claim made since any look in the last 15 minutes counted as the bank's last word.

**Fix.** A dry run says only whether the history holds a claim. `found` is false or null, and the nodes no longer time claims or looks.

Counting from the previous look fails the same story. Counting only claims made during the dry run fails another: one of the bank's programs calls, and a second was told of more. No node knows how many programs a bank has, so none can say that it lost nothing.

**Cost.** The operator gets no all-clear for a bank before the recovery. Each client still checks for itself afterwards.

**Test.** `field/recovery/test_truthful_reports.py`, and `test_a_claim_that_is_held_says_nothing_of_the_banks_other_programs`, which replaces a test that demanded the all-clear.
