# The archive and the upkeep of history

An archive is a second home for the ledger: a directory, or an S3 bucket. It is optional, but with it
the newest certificate is all that you need when every disk is lost ([runbook](../../docs/operator/last-resort.md)). Set it on
every replica, spare and keeper in [the configuration](../../docs/reference/configuration.md), or with `--archive`.

```toml
archive = "s3://ledgers/payments"   # or "/mnt/archive"
disk_budget = "200GB"                # optional
```

It holds no key, but Kedge does not encrypt segments, so limit who may read it. Nothing in it is believed
until it verifies under the ledger's signed root, and a running service never waits for it. If it is lost, run `kedge archive init` on an empty one.

| file | when it is uploaded |
| --- | --- |
| `kedge-archive`, the marker | at first use |
| `ledger/`, sealed segments | as each is sealed |
| `unsealed/`, committed entries of the open segment | once they have waited 8 s, or less if uploads are slow. A new identity's opening goes at once, and so does what was owed before a restart |
| `unconfirmed/`, the end of a log that is not known to be committed | by a replica that cannot open or commit, or that stops |
| `kedge-archive-ended-…`, the [notice](../../docs/formats/succession.md#notice) of a recovery that accepts a loss | as the new identity starts. It stops any replica of the old one that reads it. |
| `snapshots/` | each identity's first, and one whenever the ledger has grown by a quarter |
| `ranges/`, the hashes that prove old segments across a lost one | every 10 s for each 1,000 segments |
| `index/`, old parts of each node's index of accounts | under [a disk budget](#the-disk-budget) |

One follower uploads, [in rounds](../decisions/uploads-in-rounds.md), and reads each file back. Every 5 s it sees that the unsealed files are all still
there, and uploads the entries again if one has gone or rotted. If the archive is 2 s late, the next steps in. Kedge
never deletes from an archive, and no rule of the bucket may expire objects or move them to cold storage.

A replica that is told to stop first uploads all that the archive lacks, newest first. It tries for up to 20 s, so allow it
a minute before it is killed. If that fails, its log says "the archive may lack this node's last payments": keep its disk.

A replica that cannot open, as when too few return from a power cut, uploads its whole log 4 s after it starts. So does one
whose last payments wait that long for a commit. It cannot tell whether those were acknowledged, so they go to `unconfirmed/`.
A recovery with too few disks keeps them, and records its possible loss from before them.

## Watching it

| in `/v1/status` | meaning |
| --- | --- |
| `archive_failing` | One of the first six alarms below is on. |
| `unarchived` | Transactions in this replica's log with no verified copy in the archive. [The scrub](#the-scrub) says how soon later damage counts. |
| `opening_archived` | The archive can reopen the service under the current certificate: it has this identity's log, and every segment back to a snapshot. |
| `history_complete` | This node has caught up, and a verified copy of every sealed segment is on its disk or, under a budget, in the archive. |
| `history_copies` | The fewest verified copies of any sealed segment, among the members that answer and the archive. |
| `scrub` | How far the scrub has come. |

`unarchived` and `history_copies` are left out of the status and the metrics while the node does not know them.
**Give up no disk while `unarchived` is missing or above 0.**

[deploy/alerts.yml](../../deploy/alerts.yml) has alerts on these. Payments go on under every alarm.

| the alarm says | what happened | what to do |
| --- | --- | --- |
| is failing | It refuses, or has been silent for 15 s. | Mend what the alarm names. |
| is late | A committed transaction has waited over 15 s for it. After a restart the alarm is back in 3 s, or in 13 s if the replica cannot open. Uploads are slow or hang, or a new archive is still being filled. | Give up no disk. Mend the archive or the link to it. |
| no marker, or another ledger's | The share is not mounted, or the place is wrong. It gets no uploads, and its copies do not count. | Mount the right one; all resumes. |
| has gone backwards | It lacks the newest uploads, and is refused likewise. | The same, or `kedge archive init`. |
| another history | Copies of the replicas, or another recovery, wrote to it. Uploads go on. | Stop the other service, then `kedge archive init`. |
| has none set | The ledger has had an archive, and this node's settings name none. | Set it. To do without, delete `archive-was` from every node's data directory, and restart. Delete `archive` from `cluster.toml` and `operator.toml` too. |
| cold storage | Old segments cannot be read, so they count as no copy. Uploads go on. | Restore them, and end the rule. |
| has been repaired | A copy was damaged, or had expired. | Look for the cause. |
| no good copy | Reads of those seqnos get a 503. | Put one back from a backup. |

## Deleted or overwritten files

Every replica may write to the archive, so ransomware on one can overwrite it. Give the bucket versioning and
Object Lock. Each file's earlier versions then stay, hidden under the newer one or under a delete marker.

A recovery or a drill that finds a sound version hidden so refuses with `archive_unread`, and offers no loss.
Revoke the old keys, put the versions back, and recover again:

```sh
kedge archive restore --archive s3://ledgers/payments --identity service.pem
```

For each changed file, this checks the versions against their checksums and signatures, and uploads the newest
sound one again. That includes later identities' files, which show that a certificate is out of date: if you had moved any away, do so again. It removes nothing, so you can interrupt it and run it again. It passes every such file through
your machine, eight at a time, so run it near the bucket. Keep earlier versions for longer than an attack could go unnoticed.

## The marker

An unmounted share looks like an empty archive, so replicas know theirs by its marker and their newest
uploads. They look before each upload and each drop, and every 5 s.

They mark an empty place themselves only if a majority of their disks can tell that the ledger never had
an archive there; a disk that came empty cannot. They mark one that 0.1.0 filled once one of its first 16
segments has verified. Otherwise, if the place is really meant, say so:

```sh
kedge archive init --archive /mnt/archive --identity service.pem
```

Running replicas then verify what it holds and upload the rest. If an earlier run had a clock that was ahead, they must see the new marker
within an hour. To move an archive, copy all of it, the
marker too, and change `archive` on each node, in `cluster.toml` and in `operator.toml`. Refresh your copy of `office/`.
Once every node has moved, copy again the files that the new place lacks: under a disk budget, what was sealed meanwhile may be only in the old one.
Keep that until `kedge audit --archive` passes on the new place with no segment missing.

The nodes then keep a note, `kedge-archive-moved`, in the old place. A replica that still has that place renews the note after a recovery, if a voter is elsewhere. A recovery that finds it names the new place, and offers no loss without
`--without-archive`. A drill refuses that place, and an audit warns of it. A recovery through keepers reads no archive, and reopens on the place that its machines were given.
If that leaves segments missing, the alarm names the new place. If a copy of the service left the note, delete it.
If the nodes can no longer write there, delete the old place's marker yourself.

## The disk budget

| | no `disk_budget` | with `disk_budget` |
| --- | --- | --- |
| each replica keeps | every segment | the newest, up to the budget, and always what restores the current state |
| a new or emptied replica | fetches every segment | verifies the archive's copies, and repairs bad ones from its peers. Replicas that come together divide that work |
| if the archive is lost | replicas fill it again after `kedge archive init` | history that all had dropped is lost, though not the current state |

So set a budget only with an archive that is replicated or versioned. A replica drops a segment only just
after the archive gave back the same bytes, so while that is down the disk grows past the budget. A new keeper then
fetches all that the other keepers hold, whatever its budget, before it is listed. Leave
room for snapshots and the open segment, which the budget does not count.

The index of accounts counts. Once its older files fill a quarter of the budget, the oldest move to the archive,
and searches of old history read them there. The budget also counts
`ids/`, about 12 bytes for each [payment id](ids.md#costs), which is never dropped.

`kedge cluster up --from` sets a budget that is never reached, so that its replicas share the imported
history. Remove `disk_budget` from their files to have each copy it.

## A replaced disk

A replica with an emptied or copied disk votes and serves as soon as it has the current state. But it says
`catching_up`, with `refilling: true` and its `progress`, until its history is complete. **Replace
more disks, three at once at most, only once every replica says `open`.** One that merely lagged, was rolled back or has lost
segments waits too, but also opens once every other replica lacks the same ones; an alarm then names them.
A node whose log is deleted or replaced while it runs stops at once. It also reads the whole log back about every
10 s, and before its next acknowledgement if another program has touched the file. It stops if the log is damaged. Start it again, and it mends the log from its peers.

It fetches from all peers at once, and takes what payments leave over. After a recovery onto new
machines, keep the old ones running until every new one shows `history_complete`.

## The scrub

Each replica checks every byte of its own segments, and of its share of the archive's, once in each day
that it runs, and repairs what it finds. It also lists its disk before it says `open`, and both places every 10 s
for each 1,000 segments.

| what happens to a sealed segment in the archive | is mended, or counted in `unarchived`, after |
| --- | --- |
| it is deleted | the next listing |
| it is cut or overwritten while a replica runs | the next listing, which shows a new length, time or ETag |
| the medium rots, or it is overwritten while no replica runs | the next read of it: within a day. `kedge audit --archive` reads all at once |

The file `verified` keeps its place, and a start takes it only 1,024 segments or 256 MiB further before
`history_complete`. After changing a stopped replica's segments by hand, remove that file.

## A directory

Every node needs it at the same path, for example on NFS. Reads are given up after 20 s, or up to 84 s if they are long. Writes have no limit, so mount
it to fail rather than hang (`soft`).

## S3

| variable | meaning |
| --- | --- |
| `AWS_ACCESS_KEY_ID`, `AWS_SECRET_ACCESS_KEY`, `AWS_SESSION_TOKEN` | Keys that last as long as the process. The token is optional. |
| `AWS_SHARED_CREDENTIALS_FILE`, `AWS_PROFILE` | Otherwise: a file in Amazon's format, and its section (`default`). Rewrite it to renew credentials without a restart. |
| `AWS_REGION` or `AWS_DEFAULT_REGION` | Default `us-east-1`. |
| `AWS_ENDPOINT` or `AWS_ENDPOINT_URL` | For a server other than Amazon's, or several gateways of one bucket with commas between them. `http://` is unencrypted. |
| `AWS_CA_BUNDLE` | A PEM file with the authority of the server's certificate, if the system does not know it. |
| `AWS_SERVER_SIDE_ENCRYPTION`, `AWS_SSE_KMS_KEY_ID` | Asks the server to encrypt each upload: `AES256`, `aws:kms` or `aws:kms:dsse`. The last two may name a key. |

Kedge never asks a cloud's metadata address. The key needs to get, put and list. Allow `s3:ListBucketVersions`
and `s3:GetObjectVersion` too, or a recovery cannot look for hidden versions, and warns `not_checked`.
A successful `PUT` is taken as durable: check that your server syncs before you set a budget.

| when | Kedge |
| --- | --- |
| the server is busy or throttles | tries for 10 s |
| it refuses the keys, the region or this machine's time | fails at once, and says which |
| a listing is cut short | asks for the rest, or fails. It never takes a part for the whole |
| a request fails otherwise | tries five times, and puts that gateway last for 30 s |
| a gateway lacks a file, or refuses | asks the others before it believes that. A listing joins those of all gateways |
| one of several gateways stays down | uploads and reads through the others. It may hold more than they do, so `rehearse`, `audit` and the last resort call the archive unread. Bring it back, or take it out of `AWS_ENDPOINT` |
| a read gets no byte for 10 s, or an upload takes 60 s plus 1 s a MiB | counts a failure. After a request that met only silence, all fail at once for 30 s. Until one is answered, each then ends after one silence of each gateway |

A file that could not be read is never called damaged or missing. The refusal is `archive_unread` or `storage_failed`,
with the server's reason. A snapshot that could not be read is passed over as `copy_unreadable`. If that would mean
fetching and replaying over a million transactions, Kedge refuses instead: try again, or add `--full-replay`.
