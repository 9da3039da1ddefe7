# A released hold settled after a loss

**Found by** a model, testing the clients. Both gateways gave a hold as RJCT MS03, and its payer paid under a new UETR. An accepted loss took the release and kept the hold. An acceptance that had come too late was delivered again, and settled it too.

**Cause.** Only the payer's folder noted the rejection. That puts back an id which the ledger lacks, but this one was there, and a payer cannot end its hold. The manual did not tell the decider to refuse again.

**Fix.** The decider's gateway, in its answers and its inbox, and `kedge decide` note each release before they show it. `kedge follow --accept` refuses again each such hold that is open. So do the other two, before they confirm one. A note has the release's time, so that it spares a later hold with the same id. A decider that uses the API has a step in the manual.

**What no fix can do.** Take two runs with one backup, in which a hold is open. In one it is then released, and in the other nothing happens. After the loss, the ledger and a confirmation are the same in both. So the release must come from the decider's folder, or from its books.

At first, a note that could not be written made `kedge decide` say that nothing was applied, after it had settled holds. A second tester found that, and it now says `outcome_unknown`.

**Cost.** A sync for each batch of releases. `kedge decide` reads the folder's notes, and accepting a loss looks up each noted hold.

**Test.** `field/holds/test_lost_releases.py`.
