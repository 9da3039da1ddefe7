# A transfer that was rejected as a duplicate settled after a loss

**Found by** a model, reading the fixes to the gateway.

**How it showed.** A transfer got AM05, because another payment had its UETR. A loss took that payment. The transfer came again and settled, and the payment that was due then got AM05.

**Cause.** A gateway keeps a rejection by cancelling its UETR, and this one had none of its own.

**Fix.** The gateway notes an id that it derives from the transfer's content, and accepting a loss cancels that id. Every gateway looks it up before it pays. The same goes for a transfer with a fault of its own, and another payment's UETR.

| not taken | why |
| --- | --- |
| cancelling the UETR | the lost payment is still due, and the payee's bank knows it by that UETR |
| paying the lost payment at the acceptance | only the bank knows whether it is still due |
| looking only if the ledger records a loss | a rollback of every disk records none |

**Cost.** One more read before each batch of transfers, on the gateway's path of payment.

**Test.** `field/gateway/test_rejections.py`.
