# A message is the recorded payment, or another, or it is unclear

Three wrong answers had one cause: the gateway compared bytes, and had two answers. Each wrong "same" is ACSC for unpaid money. Each wrong "other" is RJCT for paid money.

| option | why not |
| --- | --- |
| Compare only the amount and the accounts | Two invoices of one amount under one UETR would both be told ACSC. |
| Normalize what is stored, or the ids | Ids and attachments of 0.6.0 would no longer match, and a resend would be paid again. |
| Refuse a return with no `RtrId` | None of six public Fedwire returns has one. |
| Normalize, and keep two answers | No spelling tells a repeat under a new date from next month's order. |

These were weighed on paper. So nothing stored changes, and `Meaning::likeness` reads both messages:

- **Same** if all values are equal by their types, and each agent shares a name or an account.
- **Other** only if an element that both have differs beyond case, spaces and order, or an agent has another name of the same kind.
- **Unclear** otherwise: an element that only one has, a date, an `InstrId`. The answer has no status, and no bar is noted, since a barred repeat would be told RJCT after a loss.

A duplicate's third bar is a hash of its meaning. The two older ones are still read and written, for gateways of 0.6.0. An optional element that is added changes that hash, so it makes a new message.

With no UETR, the id holds one name of the agent. The gateway seeks the others: those in the message, and those of the same account in the file of agents if there are at most eight. Agents may share an account, so under a name from the file only a like transfer counts, and it is [never Same](../bugs/another-agents-transfer-was-told-settled.md).
