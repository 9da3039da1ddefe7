# A keeper's host makes its own key

**Problem.** A keeper is worth having because the operator's intruder cannot reach it. But `init` made every keeper's key on the operator's machine,
and gave each the operator's archive, so it would not start without his S3 credentials. With `archive` deleted it raised an alarm for good.
A model found all three by playing an outside host.

**Chosen.** A keeper's table may name a `certificate`. `init` then makes a folder with no secret in it, and no `archive` or `disk_budget`.
The alarm about a missing archive is for nodes that upload, so a keeper no longer raises it.

| option | why not |
| --- | --- |
| Give a hosted keeper the budget, and so the archive, if the replicas have one | All nodes then drop the same segments, and old history lies only in the archive, which the intruder can delete. A host can still choose that. |
| Refuse any keeper on a real machine that has no `certificate` | It breaks every `cluster.toml` of 0.5.0, and an operator who runs keepers on machines of his own gains nothing by it. The host is the one who can enforce it, and his page tells him to refuse a folder with a key. |
| Let the keeper enrol itself over the network | It needs a first secret, and so the same hand-over by another route. |

`init` does refuse a keeper whose host name is a replica's or a spare's, until the file says `own_keepers = true`. It cannot see two names for one machine.

**Cost.** A hosted keeper needs a disk for the whole ledger. If every other node has dropped old segments, a new keeper can get them only from the
archive, and needs credentials to read it.
