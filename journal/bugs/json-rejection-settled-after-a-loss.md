# A rejection that was given as JSON, or to Python, settles after a loss

**Found by** a model, testing the clients. A payment was rejected, and paid under a new id. A loss took both, the bank accepted it, and both were delivered again. Both settled.

**Cause.** Only the ISO 20022 path and some commands noted rejections.

**Fix.** [The clients note every failure themselves](../decisions/noting-in-the-client.md). That page has the cost.

**Test.** `field/losses/test_noted_failures.py` crosses each interface with each kind of failure and each way to learn of it.
