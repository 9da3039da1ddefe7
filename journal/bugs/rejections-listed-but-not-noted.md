# A run that was cut short listed rejections that it had not noted

**Found by** a model, testing the fixes to the clients. A file's first request had a row rejected, and the service died before the second. `pay` listed the row as rejected. After an accepted loss the clerk paid it under a new id and resumed the file, and both settled.

**Cause.** [Noting a rejection](rejection-lost-in-a-loss.md) took two calls to the service, so a run that had failed left it out. A run whose note failed also listed the row.

**Fix.** `pay` learns the bank's name before it sends, and takes each seqno from the row's result. So it notes with no call, however the run ends. A rejection that it cannot write down is neither listed nor saved, and its outcome is given as unknown.

**Cost.** One more read at the start of each `kedge pay`.

**Test.** `field/paying/test_noted_rejections.py`.
