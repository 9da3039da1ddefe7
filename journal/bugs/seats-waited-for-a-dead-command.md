# The seats of a withdrawn recovery waited for its command

**Found by** a model, testing unattended recovery. A recovery onto spares died after it had published, and was withdrawn. Payments stayed stopped with every machine running.
So they did when two of three seats were put back from images of before their recovery.

**Cause.** The keepers went on under the successor. A seat left an operator's successor for his command to open, so it neither opened it nor helped to recover it.

**Fix.** A seat follows once a keeper serves the successor, and says that `recover_after` is set and no operator has a fence on it.
The successor may thus open in the middle of the withdrawal, and use up its plan. So a keeper with no fence to withdraw asks for no approvals.

**Not done.** Waiting for the keepers' report of silence. A keeper counts silence only while nodes keep calling it under that identity, and the seats may be the only nodes.

**Cost.** One field in a keeper's answer. With `recover_after`, a dry run after such a death can open the successor, since it shows the keepers the way there.

**Test.** `field/unattended/test_unopened_successors.py`.
