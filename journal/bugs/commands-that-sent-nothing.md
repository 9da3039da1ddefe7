# An abandoned attempt undid the command that took it back

Found by a model, testing the core. `replica add` gave up while its attempt was held up on the network. `replica remove` then
succeeded. The attempt arrived, and the machine got a seat and the service key. Keys and mirrors did the same.

**Cause.** [A precondition](late-attempts.md) lapses when the leader answers a change to its subject. The commands sent
nothing if the directory already looked right, so it stayed good.

**Fix.** `replica add`, `remove` and `replace`, `key revoke` and `rotate`, and `mirror revoke` send what already holds, even where
they then refuse. It goes without approvals: the leader's refusal makes the precondition lapse as its consent does.
The other commands always sent their changes.

**Cost.** One more request by such a command, and an empty block.

**Test.** `field/keys/test_late_changes.py`.
