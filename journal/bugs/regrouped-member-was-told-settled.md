# A group that moved nothing was told in part as settled

**Found by** a model, testing the fixes to the clients. The atomic group [A, B] settled. Then [A, C] was told `settled, refused`, though the service had refused both.

**Cause.** A client gives its first result to a payment that is sent again without its deadline. It did not ask that the first had a deadline, and compared only the group's size and the position.

**Fix.** In both clients the first must have had a deadline. In a group, every member must be a repeat, and all of one group.

**Test.** `field/paying/test_regrouped.py`.
