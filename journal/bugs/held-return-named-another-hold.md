# The answer to a held return decided another hold

**Found by** a model, reading the gateway. A bank held a return of 0.40 and, under the returned payment's UETR, 50.00. The inbox showed the return with that UETR, which is the one that a pacs.002 decides.

**Cause.** A return's camt.054 and its pacs.004 both name the original. Each bank's ids are its own, so the returning bank can use that id too.

**Fix.** A held return always comes as a camt.054, which names the hold's own id if that is a UETR.

**Cost.** Its pacs.004 is not passed on, and one whose id is no UETR needs `kedge decide`. A gateway itself never holds a return.

**Test.** `field/gateway/test_inboxes.py`.
