# One large rejected file displaced a folder's other rejections

**Found by** a model, testing the fixes to the clients. A gateway answered RJCT, and `kedge pay` in the same folder then had 200,000 rows rejected. After an accepted loss the transfer came again, and settled.

**Cause.** The older of the two files of [notes](rejection-lost-in-a-loss.md) was dropped whenever the newer reached 16 MiB. Once `pay` noted every rejected row, one run could do that twice.

**Fix.** The older file is dropped only when its last note is seven days old. Until then the newer grows.

**Cost.** Time bounds the files, and size does not. A rejected row takes about 260 bytes of disk. Each `pay` and gateway in that folder reads all notes into memory when it starts, until later ones have displaced them.

**Test.** `field/gateway/test_kept_rejections.py`.
