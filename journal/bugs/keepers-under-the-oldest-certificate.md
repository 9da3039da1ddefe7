# Under a certificate from 0.1.0, keepers were never listed

**Found by** a model, testing upgrades. `kedge keeper add` recorded the keepers, and said that they would be listed.

**Cause.** A majority of the roster signs the first list, and such an identity has no roster. Its certificate could prove none to a bank.

**Fix.** The service refuses the change, and says to recover first.

**Cost.** None. **Test.** `field/upgrades/test_keepers_for_the_oldest_release.py`, which takes that advice.
