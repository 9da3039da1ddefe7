# A row with decomposed letters was paid twice

**Found by** a model, testing ids, holds and the gateway. A batch, or 0.4.0, had paid `Müller`. The file came back with the letter decomposed, and paid again.

**Cause.** Rows are equal once normalised, but only one spelling was sought, and the service compares bytes.

**Fix.** The service composes a reference before it indexes or compares it. At first the command sought the composed and the decomposed spelling instead. That missed a reference that had mixed both, and there are too many mixtures to seek.

**Cost.** Each replica makes its index again once. Until then a file of 0.4.0 serves for accounts, and for references that have only one form; other searches read the ledger. One of 0.3.0 no longer serves.

**Test.** `field/paying/test_saved_files.py`.
