# Two users' workers in one folder lost notes

**Found by** a model, testing the fixes to the clients. Four workers of two users were told of 1,600 rejections. After a loss, more than 100 of those settled.

**Cause.** A writer replaces another user's file by a copy. It took no lock, so the copy lacked what was appended meanwhile.

**Fix.** Both clients lock `.rejections.lock` in the folder. Those who append share the lock, and one who copies has it alone.

**Cost.** One more file. A paused writer holds up other users' failures, and one that is paused while it copies holds up everybody's. Those calls fail after five seconds. Clients of 0.6.0 do not take the lock.

**Test.** `field/losses/test_shared_notes.py`, which has Python workers only.
