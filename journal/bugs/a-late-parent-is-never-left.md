# A mirror never leaves a parent that is 2 to 10 s late

**Found by** a model, testing the core. **It is open.**

With 3 s of delay each way to its parent, a mirror gave 503 to every read and called itself open. With the parent dead, it served again.

**Cause.** A read waits 2 s, but a parent is left only after 10 s behind or 1.2 s of silence.

**Test.** `field/mirrors/test_late_parents.py`, which is expected to fail.
