# A bank's stop, and caps on credit

## The problem

A bank whose key was stolen had to wait for two operators to approve a revocation. And accounts need no approval, so one operator could open
one with a limit of 9×10^18.

## The stop

| option | why not |
| --- | --- |
| Freeze each account | Millions of leaves, and only an operator may |
| Let the bank revoke its own keys | The thief revokes the honest ones |
| Lift it with a second key of the bank | Whoever took one key may have both, and most banks have one |

So any key of the bank, or any one operator, can stop it, and only approved operators can lift that. The price is that a thief can stop the
bank. `bank resume` takes the change of keys in the same request, or there would be two plans. Open holds are spared, as by a freeze:
the payee's bank may have credited its customer on the strength of one.

## The cap

| where the totals live | cost |
| --- | --- |
| In the state | Every snapshot, delta, slice and divided replay would carry them, and an upgrade would have to count them |
| Counted for each request | A pass over every account, with payments waiting, for each account opened |
| Counted when first needed, then kept up | One parallel pass on each new leader that grants credit under a cap; no reopening waits for it |

We took the third. Only the leader checks, and a refusal leaves no leaf, so no format changed. The limit is the one that payments have: an
intruder on the leader can ignore it.

A plain sum of limits does not bound anything. An operator grants the whole cap, the account spends it, he sets its limit to 0, and grants it
again. So an account counts with what it owes and holds if that is more. A seeded test compares the running totals with a plain sum, through
trials and rollbacks.
