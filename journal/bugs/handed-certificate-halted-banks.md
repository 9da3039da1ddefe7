# Banks halted for good after a recovery was killed as it published

**Found by** a process test, once it ran with keepers. Every node was restarted with the new certificate.

**Cause.** No node had seen the keepers' signatures for that certificate, and the repeated command did not pass them on.

**Fix.** The command brings the keepers' word to nodes that already hold the certificate.

**Test.** `field/keepers/test_handed_successors.py`.
