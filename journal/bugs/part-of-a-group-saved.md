# Half of a rejected group was saved, and settled alone

**Found by** a model, testing ids, holds and the gateway. A clerk mended one row in the first file and ran it again. The saved file then had only the other row.

**Cause.** Only rows with a rejection were saved, and a retry needed only `--atomic`.

**Fix.** A rejected group is saved whole or not at all. A retry that lacks any row of its group is refused. At first the file's rows were counted, and a model, testing the fixes to the clients, paid half a group by putting any other row beside it. Each group's rows are now counted.

**Cost.** Leaving a row out of a group, or replacing one, takes new ids for all.

**Test.** `field/paying/test_saved_files.py`.
