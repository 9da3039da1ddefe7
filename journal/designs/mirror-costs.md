# What mirrors need, and what they cost

The bounds on a mirror, and on the replicas that feed it.

## Reads

A mirror answers for accounts, channels and the directory, and passes other reads to a replica. Writes get 405,
`read_only`. It asks a replica for the commit point, and answers once it has executed that far, or gives 503
after two seconds. With each `Kedge-Checkpoint` it sends `Kedge-Signed-Checkpoint`: the same under the
service's signature, in base64.

Point a load balancer at [`GET /v1/health`](../../docs/reference/api.md).

| `/v1/status` field | on a mirror |
| --- | --- |
| `state` | `open` if it was current at its last check, which is every 10 seconds and after any refused read. Otherwise `catching_up`, with a `message` |
| `commit`, `progress` | the last transaction executed; the bytes of a snapshot fetched |
| `snapshot_seqno`, `snapshot_digest`, `snapshot_bytes` | its newest snapshot, whose digest matched the ledger's |
| `alarms` | its state was wrong and was fetched again; the service was rolled back; it refuses a lapsed plan; its disk holds an old ledger |

## After a recovery or a rollback

A mirror [follows](../../docs/bank/following.md) a recovery by itself, keeps its books, and tells banks where the service has gone. That holds
even if it was down or empty, and every address that it knows is dead: it asks the keepers, and the leader calls each listed mirror.

With `banks_follow = "approved"` it follows whatever was lost. If it does not follow, as when the new history has a hole where its own ends, its status says why: replace its `service.pem`, and it rejoins without a restart.

If every replica's disk is rolled back, a mirror raises an alarm, and serves the service's history.

## What a mirror needs

One core serves 30,000 payments a second. With 10 million accounts a mirror then uses about 1 GB of memory and
550 MB of disk. A slow peer can add 8 bytes an account and 256 MiB. It relays the feed up to four
times. Kill any number, or empty their disks, at any time: each fetches only the pieces that its snapshot lacks
([figures](../measurements/earlier-figures-storm.md)). An emptied one asks its `[[peers]]` and the nodes that it last knew, which it notes
beside its key. After a reopen from an old snapshot, it waits for the next snapshot.

## What mirrors cost the replicas

| resource | hard limit |
| --- | --- |
| snapshot pieces, all together | twice a snapshot's plain size at once, earned again over 15 seconds |
| snapshot pieces, each | 12 streams, and two cores at a low priority. The followers share 300 MB a second, and none sends over 100, nor any while it is catching up |
| streams of the feed, all together | 8, or one a replica if there are more |
| commit points | 512 connections each; 50,000 a second in all |
| reads of history under way, each | 64, of which one caller gets half at most |

A replica keeps no copy of the balances for a snapshot that it serves, only 10 to 20 bytes for each account that has changed since.
One that restarts without a snapshot of its last cut may load an older one, at 8 bytes an account, until two more cuts. The feed takes up to 256 MiB.

Bytes count as compressed, but a piece as at least an eighth of its plain size. The leader feeds only a mirror
that no follower would take. [How mirrors work](mirrors.md) has the protocol.
