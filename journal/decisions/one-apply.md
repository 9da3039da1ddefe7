# Back to full strength in one request

## The problem

After two lost sites, the runbook took 17 commands and four plans to get back to seven voters, three spares and five keepers. An approval
lapses when another is used, so the operators had to be fetched four times in turn. An unattended recovery would have reopened the service in
seconds, and left it weak for hours.

## Options

| option | for | against |
| --- | --- | --- |
| A plan of several steps, which the command takes one by one | Each step is one of today's commands | The ledger would need partly used approvals, and the command a record of where it died |
| One request that says what should hold; the leader moves there | The leader already does so for voters and keepers, newcomers first, and any leader can pick it up | A newcomer that never starts holds the others back, with the approval used up |

We took the second. `apply` works out the differences, checks that new replicas and keepers listen before it uses the approval, and then only
watches, with the waits of `replica` and `keeper`. It keeps no state, so a repeat finds no difference and goes on waiting.

## What a file of wishes can get wrong

- **An old copy of the file** takes back a stolen machine's key. So the directory remembers which nodes were removed, and only a plan that
  shows that warning may list one again. Removing a node that `operator.toml` has never heard of is treated alike.
- **Keys are left out.** The file names banks only so that `init` can make their first keys. Applying it must not undo a revocation.
- **Single commands make the file stale**, and the next `apply` would undo them. So they write their changes into it, and a setting that the
  file leaves out is not changed.
- **A replica becomes a spare** only with keepers. Without them, banks follow a majority of a roster's keys, and former replicas' keys would add up.
- **An unattended recovery between the plan and its use** moves seats. The plan stays valid, and a removal finds its node in either role. The
  command carries out what was approved, and then says what still differs. The first draft would have waited for ever for voters that the
  directory no longer named.
- **A voter that is listed as a spare** at first turned banks away at once. After the loss of every replica, `apply` lists all the voters as
  spares, so payments stopped until a newcomer had caught up. Small ledgers hid that. It now serves for as long as it votes.
