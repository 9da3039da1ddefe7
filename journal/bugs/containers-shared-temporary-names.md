# Replicas in containers wrote into each other's uploads

**Found by** a model, following up a lead from a review.

**How it showed.** With a process namespace for each replica, a sound archive was said to be failing within a few recoveries.

**Cause.** A temporary name was made of the process id and a counter, and each replica was process 1.

**Fix.** Each process draws 64 random bits in place of its id. It costs nothing.

**Test.** `field/archive/test_shared_folder.py`.
