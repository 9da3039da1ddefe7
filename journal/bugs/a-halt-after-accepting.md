# `kedge follow --accept` halted on the loss that it had just accepted

**Found by** CI, where `a_bank_that_accepts_an_identity_still_knows_where_its_replicas_are` failed once. Repeated by itself on a fast
disk, it failed 9 times in 500.

**How it showed.** The command stored the decision, and then exited with `history_diverged` and the advice to run that same command.
A program that called `Client::accept` and then paid could get the halt again too.

**Cause.** Thousands of calls share one check of a connection, and its failure answers them all for 5 ms. Storing a decision can take
less. The next check was then answered with the halt from before the decision.

**Fix.** Shared work notes the era in which it began, and its failure answers no call of a later era. Such a call does the work again.

**Tried and dropped.** Starting a second check as soon as the era changes is simpler. But every recovery changes the era in the middle of
a check that is about to pass, so it would have cost each bank another round trip.

**Cost.** None on a check that passes.

**Tests.** `a_failure_on_an_earlier_premise_answers_no_later_call`, and the test above, which then passed 500 times in 500.
