# A rejected file slows every later payment in its folder

**Found by** a model, testing the clients.

**How it shows.** After a file of 500,000 rows was rejected, a single `kedge pay` took 2 s and 503 MB, where it had taken 0.13 s and 53 MB. Its answers are right.

**Cause.** A note is kept for at least a week, and until 16 MiB more have followed it. Each run loads them all.

**Fix.** A run of up to 8,192 rows parses only the lines of its own ids, their bars and their groups. It still scans the file once.

**Test.** `field/paying/test_many_notes.py`.
