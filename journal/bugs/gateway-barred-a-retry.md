# After a loss, a gateway barred another desk's retry

**Found by** a model, reading the clients. `kedge pay` sent a hold under a UUID, which was refused, and `UUID~retry1` then settled. A loss took both. Once the gateway's folder had accepted it, the retry was turned away as cancelled.

**Cause.** The gateway had shown the refusal in its inbox, and put it back as a cancellation. That also ends the series of retries.

**Fix.** A failed payment that is no ISO transfer is put back as `kedge pay` does it, by a stand-in that is sure to be rejected.

Transfers keep their cancellation. They are tried again under a new UETR, and a stand-in's note is several times as long.

**Cost.** Up to two look-ups for each page that shows a failed hold of the bank's own.

**Test.** `field/gateway/test_rejections.py`.
