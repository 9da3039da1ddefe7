# A succession that no seat had

A model, moving the simulation's clock to test the business day, found a seed in which open replicas never answered for the last recovery.

The seats lost power as the command delivered the keepers' signatures, and were then handed the certificate alone. Only the keepers and one spare had the succession. The spare said that it might still come, so no replica
ruled it out, and no leader could record it. Banks could follow only through a keeper.

The first guess was a wait for a seat that had been removed. The seed failed just the same with that changed. Printing each replica's view showed the spare.

A replica that lacks the succession now asks the keepers for it, and checks it as it would a delivery. The seed is 1 of `no_late_plan_or_change_of_nodes_undoes_another`, at commit 3e089600 with `BEGINNING` set to
1,800,057,596,000. It fails without the change and passes with it.

**Test.** `test_replicas_fetch_a_succession_that_only_the_keepers_were_given`, which fails with the program of commit 3e089600.
