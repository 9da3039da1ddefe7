# A machine that a recovery did not seat could not be added

**Found by** a model, testing recoveries. A machine was prepared as a replica, and a recovery with a loss gave it no seat. `kedge replica add` then waited in vain for it.

**Cause.** The recovery fenced it under the old certificate. Only spares were handed the new one, and nobody had signed a way to it.

**Fix.** Where nothing leads to the new identity, a fenced machine that has never served is handed the certificate as a spare is. That gives it no key and no listing.

**Cost.** None.

**Test.** `field/membership/test_unseated.py`.
