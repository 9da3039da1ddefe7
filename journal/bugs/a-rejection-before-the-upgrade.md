# A transfer that 0.5.0 rejected is paid by this release

**Found by** a model, testing the gateway. **Open.**

A gateway of 0.5.0 answers `RJCT CH21` to a transfer with no UETR. This release knows such a transfer by its agent and `TxId`, so it pays the same message if that is delivered again.
A bank that paid anew under a UETR after the rejection then pays twice.

**Why no fix was made.** The old gateway had no id to cancel, and wrote nothing to the ledger or to its disk. The two deliveries are the same bytes, so nothing tells the second from a first.
Refusing every message that was created before the upgrade would need that moment for each of a bank's gateways, which none of them knows of the others. The changelog gives the step.

**Test.** `test_what_an_old_gateway_rejected_stays_rejected`, which is expected to fail.
