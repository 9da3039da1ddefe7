# A recovery through keepers passed over a loss that had stopped the service

**Found by** a model, porting the tests of rollbacks. Every keeper and most replicas were put back from images, and recovered. A good disk returned and stopped the service. The next recovery said that nothing was lost.

**Cause.** The keepers were compared only with what machines showed under the same identity.

**Fix.** It is refused, with the advice of the last resort, if a replica knows of a loss that the keepers certainly share: one beyond their end, or from before their identity.

**Test.** `field/rollbacks/test_hidden_losses.py`.
