# After an unattended recovery, the archive and the operator's folder were not enough

**Found by** a model, testing the core. The spares recovered by themselves, banks paid on, and every disk was lost. The last resort asked for a certificate that no operator ever had. Its other advice kept 301 of 1,201 payments.

**Cause.** The command followed an unattended recovery only as far as running nodes could show it.

**Fix.** The later ledger records the keepers' succession, with the certificate in it. A machine whose search finds the identity stale restores that ledger on its own word, takes the lineage from it, and shows that to whoever asks. The command verifies it from its own certificate, as before. Only steps that keepers signed as automatic are followed. The commands that read files alone follow in the same way.

Reading just the records from the segments would be quicker, but a lineage also needs every roster, policy and list of keepers, from anywhere in each epoch. The state has them all. No message between nodes has changed.

**Cost.** One more restore, only where files show a later identity.

**Test.** `field/unattended/test_what_is_left.py`.
