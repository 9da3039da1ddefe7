# A killed run made the next report say that banks would not follow

**Found by** a model, following up leads.

**How it showed.** A recovery with a loss was killed as the service opened. A thousand payments later, a lossless one said `by_hand`, and the bank followed by itself.

**Cause.** The first run's note still named the certificate from before it as the one that banks hold.

**Fix.** Once that identity has opened, the dry run and the report judge only the new step. The report still names the earlier loss, and says that whoever has the older certificate needs the new one, since nobody was told.

**Cost.** None.

**Test.** `field/recovery/test_truthful_reports.py`.
