# The ISO 20022 gateway, element by element

What the gateway does in each rare case.

## The file of agents

Give every bank the same file, with a row for each agent and currency. Restart a gateway when it changes.

| column | meaning |
| --- | --- |
| `agent` | a BIC, a clearing member's id such as `GBDSC:200000`, or an LEI. A branch other than `XXX` needs its own row. A member's id with no system matches only a message that names none, or `USABA` if it has nine digits |
| `bank`, `account`, `currency` | its account in the ledger, and the bank that owns it |
| `hold` | optional, such as `7s`. A transfer to this agent is then [held](../../docs/bank/holds.md#holds) that long for its bank's answer |

## Sending

POST a message to `/v1/messages`. The answer is a pacs.002.001.10 with a `TxInfAndSts` for each transaction, in order. Each stands or falls alone, and they may settle in any order.

| message | what it does |
| --- | --- |
| pacs.008, pacs.009 | Pays `IntrBkSttlmAmt` now, from `InstgAgt` to `InstdAgt`. Without those, from the debtor's agent to the next in the chain. It needs a `UETR`, or [a `TxId`](../decisions/messages-between-banks.md) |
| pacs.004 | [Returns](../../docs/bank/holds.md#returns) the payment `OrgnlUETR` to `InstdAgt`, whole or in parts. After a rejection, use a new `RtrId` |
| pacs.028 | Asks how your own payment `OrgnlUETR` stands. For your return, also name pacs.004 in `OrgnlMsgNmId`, and its `RtrId` in `OrgnlTxId` |
| pacs.002 | Decides the hold `OrgnlUETR` that `InstdAgt` sent. ACTC, ACCP, ACSP, ACSC, ACCC and ACWP settle it, and RJCT releases it. Your reason reaches the payer |
| camt.056, camt.029 | Passes a recall of one transfer, or its answer, to the other bank |

| HTTP | status | meaning |
| --- | --- | --- |
| 200 | `ACSC` | It has settled. `ClrSysRef` is its seqno |
| 200 | `PDNG` | It is held |
| 200 | `RJCT` | It moved no money. `AddtlInf` says why. Try again with a new UETR |
| 200 | none | Your pacs.028 or pacs.002 found nothing or could not be used. This says nothing of the payment |
| 400, 413 | `GrpSts` is `RJCT` | Nothing in this message was carried out |
| 408 | a `Problem` | The message stood still for 30 s, or fell that far behind 4 KiB a second. Nothing in it was carried out |
| 503, or no answer | none | It may have settled. **Send the same message again** |

A transaction that is sent again, even under a new `MsgId`, gets its present status. The same UETR with other content gets AM05, or the code of that content's own fault, and the first payment stands.

A rejected transaction never settles later. Before a gateway rejects one by itself, it cancels the UETR. If that transaction comes again once the cause has gone, it gets DS02. The gateway also notes each rejected UETR beside its state, so that [accepting a loss](../../docs/bank/reconciling.md#what-to-do) cancels it again. One that got AM05 has no UETR of its own, so an id `duplicate-...` is cancelled for it instead. It then stays rejected at every gateway and in `kedge pay`, and the first payment can still be sent again.

| code | reason | code | reason |
| --- | --- | --- | --- |
| AM04 | too little money | AC01, AC06 | an account is unknown or not the agent's, or frozen |
| MS03, AB05 | the payee refused, or did not answer | AG01 | not your account or hold, or your bank is stopped |
| RC01, AM03 | unknown agent, or currency | DT01, TM01 | too early, or too late |
| CH20 | more decimals than the currency has in ISO 4217 | AM01, AM02, AM12 | the amount is zero, too great, or no number |
| AG09, ARDT, AM09 | no such payment, returned already (in `Rsn/Prtry`), or a wrong return | AM10, AM18 | a wrong total, or count |
| FF01, CH21, AG03 | malformed, incomplete, or another kind of message | NARR | see `AddtlInf` |

## Elements that decide whether, when or to whom money moves

The gateway honours each of these, or refuses the transaction and names the element in `AddtlInf`.

| element | what the gateway does |
| --- | --- |
| `SttlmMtd` | CLRG, INDA and INGA pay. COVE, or any reimbursement agent, only announces a payment and gets AG03. The UETR stays free for the cover |
| the business header's `CpyDplct` | COPY and CODU are for information, and get AG03. The UETR stays free |
| `SttlmAcct` | AC01, unless it is the ledger's account of the payer or the payee |
| `IntrBkSttlmDt`, `FrTm` | DT01 if it is still to come. A date has come once it has begun in any time zone |
| `XpryDtTm`, `RjctTm`, `TillTm`, `CLSTm` | The earliest is the deadline, by the ledger's time. After it, TM01 |
| an agent's `BICFI`, `ClrSysMmbId` and `LEI` | RC01 if none is listed, or if two lead to different accounts |
| `DbtrAgtAcct`, `CdtrAgtAcct`, `IntrmyAgt1Acct`; a pacs.009's `DbtrAcct` and `CdtrAcct` | AC01 if it gives the payer or the payee another account of the file of agents |
| `PrvsInstgAgt1` to `3`; `IntrmyAgt2` or `3` with no `IntrmyAgt1` | CH21 without `InstgAgt`; without `InstdAgt` |
| `PmtSgntr/ILPV4`; `GrpRtr` that is true | AG03 |
| `OrgnlMsgNmId` | AG03 unless it names a transfer. A pacs.028 may also name a return; a pacs.002 a pacs.028 or camt.054; and a pacs.004 those two or a camt.056 |
| in a pacs.028 or a pacs.002: `OrgnlMsgNmId`, `OrgnlInstrId`, `OrgnlEndToEndId`, `OrgnlTxId` and the amount in `OrgnlTxRef` | AM05 and no status, if the payment with that UETR has another. A pacs.028 also gets that for an id that the payment lacks, or for other agents in `OrgnlTxRef` |
| `GrpSts` | It stands for a missing `TxSts`. If it rejects what `TxSts` accepts, nothing is decided |

- A time of day needs `IntrBkSttlmDt`. Give every time its offset from UTC: one without it must hold in every time zone.
- A hold expires by its transfer's deadline. It is shortened to three quarters of the time from `CreDtTm` to the deadline, if that is less. A transfer that arrives too late for that hold gets TM01.
- To send a transfer again after [a loss](../../docs/bank/reconciling.md), leave out a deadline that has passed.
- The ledger settles at once and singly, as the clearing system that `ClrSys` or `ClrChanl` names. So priorities and `BtchBookg` change nothing. Customers' accounts, branches, charges, exchange rates and instructions are for the payee's bank.

## Files and statements

`kedge pay --file` with `--agents` takes a pacs.008, pacs.009 or pacs.004, and pays nothing if any transaction is malformed. A `line` in its report is a transaction's place. Send a file again unchanged, since here a new `MsgId` gets `id_conflict`. Another transfer with a used UETR gets that too, and stays refused after a loss, as after AM05. `--rejected` does not go with `--agents`, nor do `--hold` and `--not-after` with a transfer that has a deadline.

`kedge statement --camt053` writes camt.053.001.08. With no `--until` it ends when you run it, by the service's clocks. Give its `ToDtTm` as the next one's `--since`. An account's id of over 34 characters is cut in `Id` and whole in `Nm`. A control character that XML cannot hold becomes U+FFFD.

## Limits

- A message has at most 4 MiB, 1,000 transactions and a depth of 64, and no DTD. One transaction with the group's header has at most 64 KiB, not counting prefixes and indentation. One of over 8 KiB is stored as a Zstandard frame, which must fit in 8 KiB: 200 invoices do.
- It is UTF-8, or UTF-16 with a byte-order mark. Prefixes, CDATA, comments, an envelope and the rest of an `AppHdr` change nothing, and are not passed on. Nor are XML signatures checked.
- Within `Document`, names are in ASCII, and each namespace is a URI with no `&` or `[`. Of XML's own names, only `xml:lang` and `xml:space` are taken.
- A transaction gets FF01 if its copy for the payee would read otherwise, as when it has both SWIFT's namespace and ISO's.
- The payee gets each transaction as a message of its own, under the original `MsgId`.
- The gateway does not validate against a schema or a scheme's rules.
