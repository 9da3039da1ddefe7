# A pledge that could not be read was no pledge

**Found by** a model, reading for places that take a failed read for an absent file.

**How it showed.** A replica whose `pledge` gave an I/O error started as if it had none. So it would not have noticed that its data
directory was rolled back.

**Cause.** The note is written over itself, so damage must read as none. Every other error did too.

**Fix.** A failed read stops the start, as one of `marks` does.

**Cost.** That replica stays down until its disk answers.

**Test.** `field/rollbacks/test_unread_pledge.py`.
