# A mirror that was ahead of the service

**Found by** models, testing the servers and reading the code.

**How it showed.** After every replica was put back from an image, a running mirror gave the lost balances, and said that it was current.

**Cause.** A commit point was a bare seqno, and any books at or beyond it would do.

**Fix.** The reply carries the root, in a trailing field that 0.3.0 passes over. The mirror compares it with its own at that seqno, and also
refuses a point that is behind what it had before it asked. It raises an alarm, and keeps its log. A block that straddles its tip is a fork.

Two smaller ones in its log: a file with a damaged head or end was cut, and is now set aside first; and each append cleared the alarm of a
failed sync, which now stays until the file has been written again and synced.

**Cost.** 33 bytes in a confirmation, and a root for each executed block.

**Test.** `field/mirrors/test_mirror_histories.py`.
