# A recovery through keepers

With every replica and spare destroyed under load, 0.4.0 lost 20 to 1,190 acknowledged payments in each of six runs, and 2 to 13 of 14 banks
halted. Keepers hold those payments. This entry is about how a recovery gets them back; [the steps](../designs/recovery.md) are in the manual.
Nothing here was chosen by timing. Cost is counted in round trips.

## One state machine

| option | why or why not |
| --- | --- |
| A second machine for keepers | It would repeat seats, plans, restoring, minting, publishing and opening, with all their reruns. And the command does not always know at its start whether the identity has keepers. |
| Keepers answer as if they were replicas' disks | A disk's report is about terms, votes and pledges, and a keeper has none. Disks are compared by entry ids, which a clone shares. |
| **The same machine, with another choice and another record** | Chosen. It takes no more round trips than a recovery from disks. Start numbers replace the confirmation of the fences, and the keepers execute the log while the replicas restore it. |

## Comparing the keepers' logs

| option | why or why not |
| --- | --- |
| Take the longest | Rolled-back replicas can put a longer branch on a keeper that lags. |
| Compare from the last point that was signed as released | Ransomware has the key that signs that. |
| Each report lists its recent roots | A keeper that was rolled back ends before any bounded list. |
| **The fence carries the ends that the look found** | Chosen. After a disaster no log grows, so it is free. On a running service the fence is sent twice. |

## A keeper refuses, where a replica only withholds its signature

A replica records any successor, so that no doubt stalls a recovery. Its record must then keep the first attempt's reports, and whether they were
checked. A keeper that has a doubt records nothing. A rerun then needs only its own reports: whatever they show was checked.

## What a keeper holds when it records

The first draft extended a lagging keeper's log only in memory, as replicas do, and wrote sealed copies. Its reported end then lay before its own
record, so a keeper that woke from it would copy the record without the log. Now it appends the chosen entries to its own log first. That is safe behind a
fence, since a fenced keeper confirms nothing.

## When keepers go on

Before the certificate is published, a killed run would leave keepers under an identity that the operator lacks, and its rerun would need a way
to catch up that nothing else uses. So they go on after it, beside the opening. The operator's folder keeps the signatures, and a rerun's look shows them.

## Without keepers

A plan must say that it leaves the keepers. A new field would change the hash that released verifiers compute, so it is a fixed fingerprint in
`supersedes`. That also lets an operator sign it after a plan through the keepers has failed.

The plan could name new keepers too. They would be empty, so nothing could be acknowledged until they had fetched the whole state, and there would be a second way to a
first listing. So the successor has none, and `kedge keeper add` lists new ones while payments flow. Until then the service is unprotected, and says so.

## What failed

- Good replicas restored everything from files. A keeper's log ends with its last transaction, and a replica has nearly always applied empty entries after that.
  The sealer now remembers its place at the last transaction, and goes back to it.
- The minted lineage lacked the successor's own list of keepers, so the report said that banks would not follow. They did, from the ledger's copy. Keepers now check the lineage too.
- A keeper admitted operators by its released directory. A key that was rotated in the last block before the disaster would have locked both keys out. This one was found by reading.
