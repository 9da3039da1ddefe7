# Limits that no change can lift, and what is only assumed

**Found by** a model that reread the manual's warnings for losses, wrong answers and leaks.

| limit | why it stays |
| --- | --- |
| A caller that checks only TLS believes a revoked mirror's certificate | It asks nothing but whether the service's key signed that certificate, and reaches only the thief. A signature cannot be taken back, and [expiry](../bugs/revoked-mirrors.md) would not reach those already issued. A recovery changes the key |
| A receipt confirms a guess at a neighbour that 0.1.0 recorded | The neighbour's unsalted hash is a node of the signed tree, and every proof of that leaf needs it. Hiding it would change the roots that earlier receipts name |
| With every replica lost, payments between the backup or archive and a mirror's log cannot be read | No disk that is left has them, once the mirror's bounded log has passed them. Their effect on balances is in its snapshot. A mirror that began from a snapshot [now fetches them](a-mirrors-ledger.md) |
| Without keepers, a clone's payments that only go on from the real end become real | The surviving disks and the archive hold the same bytes as when those disks merely lagged, and the payments were the service's own |

## Assumed, and not proved

A second model checked each limit for its proof. These have none. They lie outside [the faults](../../docs/promises.md#the-faults), and a fix would be another design.

| limit | what would end it |
| --- | --- |
| A replica that lies, or whose memory is corrupted, can give a wrong balance | Clients that compare several replicas' answers |
| With one operator needed, whoever has that key and a minority of the replicas' can fork a ledger that has no keepers | Approvals, or keepers |
| Whoever can read a node's disk, a backup or the archive can read the ledger | Encryption, with keys that outlast every disaster |

Four others had no proof either, and went back to [the known issues](../../README.md#known-issues): a lying mirror's balances, a move that a loss undoes, a successor that nothing shows, and a gap with no snapshot.
