# A fault in its message changed a transfer's answer

**Found by** a model, testing the gateway. A transfer that got RJCT for a bad date in its header settled in a sound message. One that had settled got RJCT in the faulty one.

**Cause.** A transfer that could not be read whole was rejected without asking the ledger. And repeats were compared with the data that all of a message's transfers share.

**Fix.** Every transfer whose ids can be read takes one path, which finds its payment or cancels its UETR. Only its own element and its agents are compared.

**Cost.** A malformed transfer uses up its UETR, and gets a 503 while the service is away.

**Test.** `field/gateway/test_rejections.py`.
