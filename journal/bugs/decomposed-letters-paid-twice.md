# A row with decomposed letters was paid twice

**Found by** a model, testing ids, holds and the gateway. A batch, or 0.4.0, had paid `Müller`. The file came back with the letter decomposed, and paid again.

**Cause.** Rows are equal once normalised, but only one spelling was sought, and the service compares bytes.

**Fix.** The search has each spelling in the file, and the composed and decomposed ones. A reference that mixed both forms is still found only by its own spelling.

**Cost.** Such a row counts twice in a search.

**Test.** `field/paying/test_saved_files.py`.
