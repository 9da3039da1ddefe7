# The status took a new node for the dead one whose URL it had

**Found by** a model, testing the operator's tools.

**How it showed.** It said that two of two spares were warm, and showed the new one twice. That hid a lost key which was still admitted.

**Cause.** Each listed URL was asked, and whoever answered was counted.

**Fix.** Each URL is asked once. A listed node that did not answer under its own name is shown as silent.

**Cost.** None.

**Test.** `field/membership/test_status_claims.py`.
