# A newcomer tries the manual

A model that had seen neither the code nor an older manual followed README.md and docs/. It ran the sample `cluster.toml` through `kedge init`: 7 replicas, 3 spares, 5 keepers with their own keys, and 2 mirrors, as processes on one busy machine. The archive was a folder. It did not try the Debian package, systemd or S3. The ledger had under 150 transactions, so the times say nothing about scale.

| step | result |
| --- | --- |
| Set up, add a central bank, fund, and pay with a bank's own key | Worked. |
| Close the day with two approvals, and verify a bank's report | Worked. |
| Kill five of seven replicas, with nobody acting | A payment sent at once settled in 1.2 s. The five rejoined with `kedge apply`. |
| Kill and wipe every replica and spare, and recover onto three empty machines from a copy of `office/` | Nothing was lost. Commands and the Python client followed, and a repeated id paid once. |
| Verify a receipt from two recoveries before | Worked, with its chain. |
| Return to seven replicas, back up and audit | Worked. |

## What it had to guess

Each is now in the manual.

- The table of disasters had no row for the loss of every replica and spare. The nearest row led straight to `kedge recover`, which failed with `too_few_replicas`. Preparing machines was offered only for a break-in.
- New machines are listed as spares but become replicas, and show as `silent` while they wait.
- `kedge recover` rewrites `cluster.toml`.
- After an unattended recovery, "run `kedge apply`" was refused, since it needs approvals.
- The setup page did not ask for a central bank, though funding needs one.
- The setup page gave banks the URLs of replicas and spares, while `kedge init` says every node's.
- The business day's examples assume one operator, and `--as`, which a real office cannot use once it has destroyed the banks' keys.
- The page on receipts named neither the chain's argument nor its file.

## Rough edges in the program

- A good recovery plan warns `too_few_replicas`, which is also the code of a fatal error.
- Just after `kedge apply` had added spares, the status raised an alarm that the service could not recover by itself. It was gone at the next look.
