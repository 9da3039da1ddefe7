# The newest certificate was left with no way to reopen

**Found by** a model, testing recoveries; the lost branch by one that read the code.

| how it showed | cause | fix |
| --- | --- | --- |
| `service.opening/` got 1 to 3 segments, unsaid. The next disaster kept 1,200 of 26,200 payments | It was copied from the first replica to answer, which was still fetching | A replica gets a second for each segment. If it still lacks one, the next is asked, and if all do there is a warning |
| A recovery deleted the last copies of old segments from that folder | All but the newest were removed | One is removed only if the replica has it. One of a branch that was left is set aside |
| `opening_archived` was true while the archive had a gap, so nothing was kept, and after the next disaster the certificate was refused | It counted the log alone | It needs every segment back to an archived snapshot, or to genesis |

**Cost.** After the service has opened, the command may take a second longer for each replica that lacks a segment. On new machines it may
wait for the opening's snapshot to be uploaded, or else keep the folder, where it used to do neither. Payments wait for none of this.

**Tests.** `field/recovery/test_kept_openings.py`, and the last in `field/archive/test_archive_alone.py`.
