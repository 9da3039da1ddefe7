# What a key that is not listed is told

**Found by** a model, reading the journal's costs. Both still show, and neither can be mended.

**The lineage after a possible loss.** A bank gets a new key and pays with it. A recovery loses both. That bank [must be told of the loss](own-key-changed.md), with the lineage that proves it. But all that
knew its key is gone, so the service is in the very state in which it would be had the key never been listed. The bank may hold nothing but the old certificate, as a stranger does. Any rule thus answers both or neither,
and with neither a loss stays hidden. Refusing revoked keys would gain nothing, since anyone can make a new one.

It is as narrow as that allows. The caller must name a certificate from before the loss, and gets only the lineage: nodes, operators' keys, and where each identity ended. It names no bank, account or payment.

**That a mirror is empty.** A recovery [must learn it](mirror-turned-the-key-away.md), or it takes that mirror for one that may hold more. An empty mirror has no directory, and the operator's key may be newer than anything
that it was prepared with. So it cannot tell the operator from a stranger. It says nothing else.

**Test.** `test_what_an_unlisted_key_is_told_of_a_loss_names_no_bank`, in `field/keys/test_changed_keys.py`.
