# `--rejected` replaced a link

**Found by** a model, reading the code. The shared file behind the link kept last week's rows.

**Cause.** The new file was renamed over the path as given.

**Fix.** Rejected rows, statements, receipts and the CSV of lost payments go to the file behind any links. A path that is no plain file is refused.

**Cost.** None.

**Test.** `field/paying/test_saved_files.py`.
