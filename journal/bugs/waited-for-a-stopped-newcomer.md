# `replica add` waited for a stopped node without end

**Found by** a model, testing the operator's tools. `--timeout 3` made no difference.

**Cause.** The wait watched only the leader's voters, since catching up may take hours.

**Fix.** It shares the watch of `kedge apply`, which ends with `catching_up` once the newcomer has been silent for `--timeout`.

**Cost.** A script that starts the newcomer late must repeat the command. **Test.** `field/membership/test_waits.py`.
