# After an accepted loss, only its decider says how a hold had ended

## The problem

At first, the holds that were open where the ledger was cut had no deadline until their decider acknowledged the loss. Two tests in
`field/holds/test_losses.py` showed a hold that then ended otherwise than both banks had been told:

1. A hold and its confirmation are lost. The payer sends it again, and it expires before its decider is back.
2. A hold's expiry is lost. A late confirmation, which had been answered `expired`, is repeated and settles.

## What the ledger cannot know

Take two runs with one backup, in which a hold is open. In the first the hold is then confirmed, and in the second it expires. Both go back to
the backup, and in both the decider sends the same confirmation after the deadline. The state and the request are equal, so the answer is too,
and any ending is wrong in one of them. So either the answer is no ending, or the request must say more.

In the same way, a lost hold that is sent again is byte for byte a new one. So either both wait, or neither does.

## The choice

| option | result |
| --- | --- |
| a late confirmation writes the expiry | mends 2, but a gateway that repeats a lost confirmation destroys a settled payment |
| the payer marks a hold that it sends again | new holds keep their deadlines, but the default, a plain repeat, stays wrong |
| the decider shows a receipt of the lost ending | few banks fetch one for every payment, and none can be fetched afterwards |
| every hold of an unaware decider waits; a late confirmation is refused, unless it has `was_settled` | chosen: no default writes an ending that may be wrong |

It costs a decider who lost nothing, or who joined later, one acknowledgement. Until then its overdue holds keep their payers' funds, under an alarm.
A bank that joins later is not exempt, since it may be one whose own admission was lost. Losses from before the upgrade to format 4 are exempt, so that an upgrade asks nothing of any bank.

The tests had sent the same plain confirmation in both runs, and expected different endings. They now expect the refusal, and then each ending.

## What remains

The ending is as good as the decider's word. If it never heard that its confirmation settled, acknowledges too early, or is overruled by `--release-holds`, the hold expires.
A lost release can come back as an expiry, and the reverse; neither moves money. Before its deadline, a hold whose release was lost is open until [its decider refuses it again](../bugs/lost-release-settled.md). A hold that is sent again is judged afresh, like any lost payment.
