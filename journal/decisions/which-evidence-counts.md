# Which evidence a restored state may rest on

The service key may be stolen, and [its receipt made any snapshot count](../bugs/a-forged-snapshot-was-used.md). `rules::evidence` decides, and `restore/src/backing.rs` and `mirror/src/backing.rs` ask it.

Evidence counts if the restorer's log holds it, and it lies under the endorsed root, in the opening, or just before the signatures of most keepers. Their list comes from the state, and must have the hash that the certificate names.
Only two records are looked at: the snapshot's, and that of the newest proven cut, whose digest the state must pass through. So the cost does not grow with the ledger.

| option | why not |
| --- | --- |
| The leaf lies in the log. | He appends it. The block would later fail, but a keeper would cut it off and keep the state. |
| Let executing the tail check the signatures. | That goes by the forged state's directory, which names his keepers or asks for none. |
| Always demand the keepers' signatures. | Format 4 has none, nor has a ledger whose operators need not sign. Those would replay their whole epoch. |
| Say in the certificate whether they are needed. | Certificates in use lack it, and it can change within an epoch. |
| Do not count an opening's evidence. | The last resort's new keepers cross a gap by it. And whoever can forge an opening can forge its link. |

A state that says that no signatures are needed is held against the log. It is false if the sealed evidence before has them, or if the first block demands them. That asks only near sources, since a sound ledger without signatures pays for it at every restore.

**A gap.** A snapshot whose evidence a gap hides serves if it leads to a cut that counts. One whose evidence was lost with the log's end serves only when all else has failed, in a last resort or under a certificate that names no keepers.

**What cannot hold.** Keepers and clean machines have the keepers' log. A drill, an audit or a mirror has only what the service key signed. If he rewrites that from the opening on, or from genesis, nothing in the certificate tells it from the true one, with or without a snapshot.
A mirror has no history, so it also believes a state that says that no signatures are needed. He can as well feed it unsigned payments.
