# `kedge pay --file` took 70 times its file's size

**Found by** a model, testing the clients. A million short rows took 1,420 MiB, and most of that once the money had moved.

**Cause.** The report and its table were built whole, even under `--json`. Each row was held twice while it was read, and had room for four ids and every term.

**Fix.** Results are written one by one. A row is packed as it is read, and the search keeps room for findings only where it has some.

**What is left.** The rows are all in memory, since every one is checked before any is sent. The same million now take 550 MiB, or 590 with the search. A file of 256 MiB with such rows was not tried; in proportion it needs 7 GB.

**Cost.** The table goes through the rows twice.

**Test.** `field/paying/test_large_files.py`.
