# A settled transfer was told RJCT when it came in another spelling

**Found by** a model, testing the clients. 100.00 settled. It came again under a header that said `BANKDEFFXXX` for `BANKDEFF`, or added the bank's LEI, or with the amount `100.0`. It got RJCT AM05, after which the manual says to pay anew.

**Cause.** A repeat was known by the bytes of its element and the raw names of its agents. The same mistake let a rejected duplicate settle after a loss if it was spelt otherwise. It also paid a transfer with no UETR twice, if its agent gained or lost a name.

**Fix.** `Meaning::likeness` [compares what two transfers say](../decisions/three-answers-for-a-repeat.md). A duplicate has a third bar, from its meaning. A transfer with no UETR is first sought under its agent's other names.

**Cost.** Each transfer looks up three bars, not two, in the same request. One with no UETR whose agent has other names takes one more look-up. Neither was timed.

**Still open.** With no UETR, two copies that name their agent differently are both paid if they come at the same moment, or through `kedge pay`.

**Test.** `field/gateway/test_repeats.py`.
