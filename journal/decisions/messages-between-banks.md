# Messages between banks, and returns in parts

**Problem.** The gateway could not run an instant scheme. A payee's AC04 reached the payer as MS03. A recall got AG03. After a return of €40 of €100, the other €60 could not be returned. A SEPA transfer with no UETR was rejected.
The first three need one thing: a way to put a fact in the ledger for another bank without moving money.

**Chosen.** From format 5, a payment with an attachment, and no hold or return, may have the amount 0. It is an ordinary leaf of kind 9, so it is signed, judged by keepers, made once for its id and kept through recoveries by the code that does so for payments. It adds no kind, flag or state. The rest is in the gateway.

| way to carry it | why not |
| --- | --- |
| A hold of one cent that nobody confirms, with no change of format | A bank with nothing left could not recall, and that is the bank that most needs to. The hold would also show in every feed of holds |
| A rejected payment | Its payee cannot read it |
| A reason on a decision | It changes an order's item and the ending's leaf, so both clients, the verifier and the test vectors. It would do nothing for recalls |
| A new kind of leaf | The same, and a new path through every reader |

## A payee's reason

The payee's gateway sends it first, under an id derived from the hold, and then refuses. So whoever sees the release can find the reason, and the first reason stands. A refusal takes one more write, and each answer about a released hold up to two more reads. If the message is rejected or cannot be read, the answer is MS03, as before.

## Recalls

The whole camt.056 or camt.029 is the attachment, and its hash is the id. It goes between the accounts of the payment that it names, and both gateways check that. It has an inbox of its own, since a program that credits every `settled` item must never meet one. For the same reason `kinds=settled` and statements leave messages out.

## Returns in parts

| option | outcome |
| --- | --- |
| The ledger sums the returns of an original | Each key of the index belongs to one leaf, and a leaf does not say what is left. It needs a new field in the leaf and in the signed item |
| Each part names the one before | The leader must walk the chain, and a repeat must know its predecessor |
| The gateway adds up what it finds | Two gateways both find room |
| **Chosen:** each part is atomic with a message whose numbered id only one of them can use | It needs nothing more of the ledger |

The first part names the original, so the ledger bars every other way of returning it. Later parts are plain payments to the ledger: the returning bank's gateways keep the sum, and the receiving gateway checks each part against its own payment. A bank that goes round its gateway only gives away its own money.

## No UETR

The id is `tx_AGENT_TXID`, readable so that a hold's ending, which has no attachment, still gives `OrgnlTxId`. The agent comes from the transaction's own element, never from the group's header or the file of agents: either can change between two deliveries, and the second would be paid again. Such a return's id is the hash of its `RtrId` alone, since a pacs.028 has room for only one `TxId`.

## What was tried

- `field/gateway/test_schemes.py` races six parts through two gateways each. Run once by a model: parts across a recovery through keepers, across an accepted loss, and on a 0.5.0 service before and after its upgrade. No sum passed its original.
- Public samples with no UETR: a SEPA pacs.008 settled as it was, and RTP's pacs.008 and pacs.009 did once put in a `Document` and given different ids. RTP's recall and five Fedwire camt.029 were delivered, and RTP's refusal came back as AC03.
- RTP's camt.029 was refused: it names only the recall's case, and no payment.
- All 692 documents that these runs and the gateway's tests read back were valid by ISO's schemas.

## Limits

- No part can follow a return that `kedge pay`, JSON or an earlier release made, since nobody can look that one up. And `kedge pay` gets `id_conflict` for a part that a gateway has sent.
- A transfer that has a UETR cannot be named by its `TxId` alone.
- A frozen account or a stopped bank sends no message.
- A default feed lists a message as a settled payment of 0.
