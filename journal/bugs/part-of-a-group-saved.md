# Half of a rejected group was saved, and settled alone

**Found by** a model, testing ids, holds and the gateway. A clerk mended one row in the first file and ran it again. The saved file then had only the other row.

**Cause.** Only rows with a rejection were saved, and a retry needed only `--atomic`.

**Fix.** A rejected group is saved whole or not at all. A retry with fewer rows than its group had is refused.

**Cost.** Leaving a row out of a group takes new ids.

**Test.** `field/paying/test_saved_files.py`.
