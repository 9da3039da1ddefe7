# The gateway honours or refuses each element that decides a payment

**Problem.** A model sent public messages through the gateway. A cover announcement paid, a transfer settled after its deadline, a question about a recall was answered "settled", and a member of another clearing system was taken for a listed one. The gateway read only what it needed to make a payment.

**Method.** Every element of the header and of a transaction was listed, in pacs.008.001.07 to 13, pacs.009 07 to 12, pacs.004 09 to 11, 13 and 14, pacs.002 10 to 15 and pacs.028 02 to 06. The source was the classes that `pyiso20022` 1.6.2 generates from ISO's schemas. [The manual](../../docs/bank/iso20022.md) has those that decide. That also found the return of a direct debit, which moves money the other way, `SttlmAcct`, `GrpRtr`, `ILPV4`, and a report on several groups.

| question | options | chosen |
| --- | --- | --- |
| An announcement's UETR | cancel it, as for other rejections; bar the transaction; note nothing | Note nothing. The cover has the same UETR, and the announcement is refused by its own text wherever it comes |
| A deadline on a held transfer | `not_after` alone, which lets the hold settle later; shorten the hold by the gateway's clock; shorten it by the message | By the message. With a clock, a repeat would be another payment, and `kedge pay` would get `id_conflict` |
| A time with no offset | UTC; refuse; hold in every zone | Every zone. UTC would settle up to 14 hours late |
| A bare member id in the file | any system, as before; none; none or `USABA` | The last. The manual's only example was a routing number, and other files fail at once with RC01 |
| `SttlmAcct` outside the ledger | pay; refuse | Refuse, since the payee's bank would debit that account too |
| INDA and INGA | refuse; pay | Pay. 37 of 75 public transfers and returns have them |
| ACTC | ignore, as before; a column in the file of agents; accept | Accept. It is the only acceptance in FedNow and RTP. A bank that sends it as a mere receipt is told ACSC, and must stop passing it on |
| Over 8 KiB | a larger attachment, which needs a new format; compress | Compress, and only then, so that every earlier payment keeps its bytes |

**What the first version missed.** A second model got past it in seven ways. The worst was a choice: a pacs.002 was not compared with its hold, to save a round trip, so accepting an announcement settled its cover. The others were `CpyDplct`, `--hold` on a file with a deadline, and names compared by their spelling.

**Cost.** Each decision now reads its hold first. That is one more round trip, and after a recovery onto empty machines it waits for the record of ids, as a transfer does. A duplicate of over 8 KiB has another bar than under 0.5.0, which cut its spelling short. That matters only if a loss then takes the payment that had its UETR.

**Tests.** `field/gateway/test_terms.py` and `test_callers.py`. The first eleven were seen to fail on 0.5.0.
