# A rejected transfer settles after a loss

**Found by** a model, testing the fixes to the clients. A gateway answered RJCT RC01, a recovery accepted a loss, the agents were mended, and the same message got ACSC.

**Cause.** The loss took the gateway's cancellation of the UETR, which only the ledger records. The bank was told to repeat its cancels, but had made none itself.

**Fix.** A gateway notes every rejected UETR beside its state before it answers. `kedge follow --accept` cancels those that the ledger lacks, so they stay rejected at every gateway. A gateway in that folder also does so when one comes again.

Refusing every message from before the loss would not do: those that had settled must be sent again.

Models that tested this found three gaps:

| how it showed | fix |
| --- | --- |
| A row that `kedge pay` had rejected was paid under a new id, as it advised. After a loss both settled | `pay` notes every rejection before it reports it, and not only before a retry |
| The loss took all of a bank's accounts, from which a client learnt the bank's name, so nothing was put back | `/v1/controls` gives the name |
| `--accept` with the operator's key, or another bank's, put nothing back and succeeded | it fails until each bank with notes there has run it |

**What no fix can do.** If that folder is gone too, two histories leave the same bytes everywhere: the message was rejected, or it settled and is due again. The manual has a step for that.

**Cost.** A sync for each batch of rejections, and disk and memory for the notes. Only [those of the last seven days](rejected-file-displaced-the-notes.md), and the newest 16 MiB, are sure to be kept.

**Test.** `field/gateway/test_rejections.py` and `field/paying/test_lost_retries.py`.
