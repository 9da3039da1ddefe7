# What a bank was told after the operators went back

Found by a model, testing the clients.

A bank followed to a successor and paid there. The operators superseded that, from an old disk with a longer history.

The halt named the new recovery's `after`, which lay beyond the bank's lost payment, so reconciling kept that payment. A client now
stores where the identity that it followed to began, and names the lower seqno. `kedge recoveries` still lists what the operators accepted.

A kept payment's receipt from the superseded identity got `not_endorsed`, as a forgery does. Both verifiers now answer
`signer_abandoned` if the chain proves the transaction, and say to fetch the receipt again. We did not accept it, since anybody can
sign a true leaf.

**Cost.** One more field in a client's state, and one more code.

**Test.** `field/following/test_going_back.py`.
