# A failed freeze looked done

A model, trying the known limits of 0.3.0, froze `a` for `A`. The command exited 0 with `unknown_account` among its results, and
the account went on paying. `open-accounts` did the same for `id_taken`. Both printed the results without looking at them.

They now exit 1 with `account_rejected`, beside the same results. A script that took exit 0 for "answered" must read the code.
The test is `test_a_rejected_account_fails_the_command`.
