# One unreadable id fails a gateway's other payments

**Found by** a model, reviewing the design. One caller repeated an id whose segment was lost, and the new payments beside it got 504.

**Cause.** The gateway gathered requests with code of its own, which gave one error to a whole batch, and to all that waited behind it.

**Fix.** That code is gone. The gateway calls the client, which lets each call go on alone after such a refusal. The client now shares look-ups too.

At first a message of 950 large transfers then failed on a slow link, as over a hundred short requests. So a request that begins with heavy items has room for 1 MiB.

**Cost.** A busy gateway's payments may wait up to 8 ms for company. `Batcher` still sends its batch on one channel, and so still fails it whole.

**Test.** `field/gateway/test_neighbours.py`.
