# A killed run made the next report say that banks would not follow

**Found by** a model, following up leads.

**How it showed.** A recovery with a loss was killed as the service opened. A thousand payments later, a lossless one said `by_hand`, and the bank followed by itself.

**Cause.** The first run's note still named the certificate from before it as the one that banks hold.

**Fix.** Once a bank has called under that identity, the dry run and the report judge only the new step. The report still names the earlier loss, and says that whoever has the older certificate needs the new one, since nobody was told.

Going by whether the identity had opened was wrong. In six seeds of the simulation it had, no bank had its certificate, and the rerun said that they follow.

**Cost.** Nodes remember banks' calls only while they run. After a total restart the report still asks for the certificate to be handed out.

**Test.** `field/recovery/test_truthful_reports.py`.
