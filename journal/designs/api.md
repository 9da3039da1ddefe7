# The HTTPS API, case by case

What the API does in each rare case.

## Who may do what

| caller | writes | reads |
| --- | --- | --- |
| a bank | payments from its accounts; decisions on holds; its acknowledgement of a loss | its accounts and channels, the payments that it sent, the settled payments to it, the holds that it sent, is paid by or decides, and the changes to its keys and accounts; and all that a node's key reads. Any other account or transaction is 404, and the directory 403 |
| the operator | accounts, their limits, the directory | everything |
| an auditor | none | everything |
| a node's key | none | status, metrics, successions, recoveries and checkpoints |
| any other | none | health; status and metrics on a node with no verified directory yet; successions on one that is not open, or across a possible loss |

Once the operator has the 200 for a revocation, no node serves that key in that role, even on an open connection. A node that is not open gives its status to the keys that it last knew, and a 503 to others.

## `POST /v1/payments/search` (bank)

This changes nothing. It lists the payments that the bank itself sent, in ledger order, that match anything in the body. Only a replica answers.

| field | meaning |
| --- | --- |
| `payments` | up to 8,192, or none. It finds equal ones, whatever the spaces around a reference, its kind of line ends, and how its letters are composed |
| `references` | up to 8,192 exact ones |
| `request` | `{"channel", "sequence"}`, for a channel that begins with `file-` |
| `since` | a time. Earlier payments may be left out |
| `cursor`, `limit` | as for a [page](#pages). A cursor gets a 503 while its own segment cannot be read, as when only an archive that is away holds it. Try later, or search without the cursor |

The reply is `{"transactions", "is_last", "cursor", "time", "unread"}`. Go on with `cursor` until `is_last`. `time` is that of the ledger's last transaction. `unread` is null, or `{"first", "last", "until", "may_predate_ids"}`: seqnos that may hold more, that no copy gave and that the page passed over; a time that none of them is after; and whether 0.4.0 or an earlier release may have written them. A silent archive is waited for 10 s.

## Preconditions

An attempt that you gave up may still arrive, and undo a later freeze or revocation. To rule that out, send `/v1/account-changes` and `/v1/directory` with the header `Kedge-Precondition: new`. The commands and both clients do. The value that you are then given names the version that your change replaces.

Without the header, a request gets `precondition_needed` if it would unfreeze an account, lift a stop, or list a key or a node that was once revoked or removed. A ledger that began under 0.4.0 or earlier does not know which those are, so there every listing needs the header.

| reply | meaning | what to do |
| --- | --- | --- |
| 409 `precondition_needed` | nothing was applied | send the same request again, with `error.precondition` as the header. Keep that value for every retry, until you are given another |
| 409 `overtaken` | another change to the same account, key, node or setting was accepted, or the leader changed; and something has changed since you first asked | the same, if every earlier attempt got an answer other than 504. Otherwise yours may have been made and then undone: look at what holds before you start again with `new` |

A request that would change nothing gets its answer whatever the header says, so a repeat succeeds. A revocation is turned back only if its key has been listed anew, if its own sender has listed that key again, or if the leader has changed. So a stolen key cannot keep itself listed. A change that comes with the [approvals](../../docs/operator/approvals.md) that it needs is never overtaken, unless it lifts a bank's stop that has been asked for again, and a refused request holds back no other. Accounts share 1,024 versions, so a change to another account can also turn yours back. Naming every replica, as `kedge apply` does, turns back all earlier attempts to change a node or a setting.

## Pages

| parameter | meaning |
| --- | --- |
| `from` | the first seqno to consider (default 1). Beyond an accepted loss, a bank is [refused](../../docs/bank/reconciling.md) until it acknowledges it; an auditor's or operator's page has `losses: [{"after", "epoch"}]` |
| `cursor` | an earlier page's, in place of `from`. Prefer it: it is never null, and is refused if what you read was lost or rolled back |
| `limit` | 1 to 10,000 (default 1,000), as for accounts |
| `account` | only those that name this account, which the caller must be able to read |
| `reference` | only payments with exactly this reference |
| `id` | only those with this id, of any bank, holds included. It also finds one that a path cannot carry, such as `..` |
| `since`, `until` | only those from `since` to just before `until` |
| `kinds` | `payments`; `settled` ones; `holds` and their endings; or `all`, with which a bank sees its payments, its cancellations and the changes to its keys and accounts. The default is `all` only for an auditor or operator with no `account` or `reference` |
| `wait` | seconds, at most 60, to hold an empty page open until there is something to show |

A page ends at about 2 MiB of transactions, or 4 MiB of JSON, and may be short or empty without being the last: go on until `next` is null. To follow the ledger, go on for ever with `cursor` and `wait`. Until a replica has made its [index](statements.md), pages by `account` or `reference` are slower, except those of `kinds=settled` for a quiet account.

## Checkpoints

The reply to every write, and to every read of the books, has the header `Kedge-Checkpoint: SEQNO:ROOT`: a committed tree that covers it. A mirror adds `Kedge-Signed-Checkpoint`, the same under the service's signature in base64; believe only that one from a mirror. `Kedge-Policy` and `Kedge-Keepers` are the versions of the [policy and the list of keepers](../../docs/formats/succession.md) to pin.

Keep the newest, and on each new connection ask for `/v1/checkpoint?from=SEQNO`: that is how a bank notices a rollback. The reply has the [signed form](../../docs/formats/succession.md#checkpoint) and an RFC 9162 consistency proof, in hex. Send the header with a request that you retry, too, so that a recovery knows what you have seen.

| `from` | reply |
| --- | --- |
| left out | an empty `proof` |
| beyond the ledger's end | 409 `history_diverged` |
| 0, or before the end of an upgrade from 0.1.0 | 400, because those hashes can be guessed |
| in a segment that the node cannot get, or not promptly from the archive or a peer | 503 `history_unread` |

## Times

A transaction's `time` is the median of the replicas' clocks when it was recorded, but at most ten minutes ahead of most keepers'. It is in UTC with milliseconds, and its receipt proves it. Times never decrease, and many transactions can share one, so order by `seqno`. It is null for a ledger's first records, and before an [upgrade from 0.1.0](../../docs/operator/upgrading.md).

An answer for a time that has passed is final: no transaction is dated before it afterwards, whichever replica leads and whatever the clocks then read. Only an [accepted loss](../../docs/promises.md#if-most-keepers-are-lost-too) can undo that, so fetch your last statements again after one. `at` with a time that is still to come by the replicas' clocks is a 503 if that is within a minute, and otherwise a 400. Either gives their time as `error.now`. Pages `until` such a time hold what there is so far, and their cursor goes on; to be sure that a period has ended, read a balance `at` its end first, as a statement does.

Give a time in RFC 3339, with `+` as `%2B`, or a date for the start of that day in UTC. One that the ledger cannot place is a 400: before that upgrade, or inside a leap into the future that most clocks once made. Go by seqno there.

If most clocks were once ahead and are set right, the ledger's time stays ahead until they catch up, and the replicas raise an alarm. Meanwhile it goes on at half speed while any hold is open, so a hold lasts about twice as long as it should. Otherwise it stands still. A `not_after` is always judged by the ledger's time: leave it out while that alarm is on, or add the difference.

## Limits

| what | limit |
| --- | --- |
| items in a request | 1 to 8,192 |
| a request's body; its head | 16 MiB, with no pause of 30 s, and no more than 30 s behind 4 KiB a second; 16 KiB |
| a payment's or an account's id, or any name | 1 to 64 bytes of Unicode text, compared byte for byte and returned as sent. `kedge init` takes [fewer names](../../docs/reference/configuration.md) |
| a reference | 1,024 bytes, likewise |
| an attachment | 8 KiB |
| a hold | 1 ms to a day |
| a currency | 3 to 8 capital letters or digits |
| an amount | 1 to 2^63-1 |
| a bank's channels | 4,096 |
| banks | 1,024 |
| requests in flight on one HTTP/2 connection | 8,192 |
| a TLS handshake | 32 KiB from the caller, within 10 s |
| an idle HTTP/1.1 connection; one that takes nothing of its reply | 120 s; 30 s |
| a connection with no listed key | 30 s, and 8 requests at a time |
| a node's requests and replies | 256 MiB |
| its HTTPS connections | 16,384, of which one on HTTP/2 counts as 16, and half of its file descriptors |
| of those, in a handshake; with no listed key | 2,048; 256. The oldest from the busiest address gives way |
| reads of history at a time | 2 for a bank, beside 2 searches and 2 reads by id; 8 for the operator or the auditors. The rest wait up to 10 s; a page that waits does not count |

One caller may hold no more memory or connections than are still free, so a bank alone can take half. Past that a request gets 503 `overloaded`, and a connection is closed.

While other banks are paying, the leader holds a bank to a quarter above their combined rate, but never to less than 30,000 payments a second. Reads of history [give way to payments](history.md#the-budget).
