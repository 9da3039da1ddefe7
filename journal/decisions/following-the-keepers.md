# How callers follow the keepers

**Problem.** A bank followed a recovery on the replicas' signatures. Ransomware has those keys and destroys those machines, so
their word is both forgeable and unavailable just when it is needed. And a bank knew no address that outlived them.

| question | options | choice |
| --- | --- | --- |
| Does a list of keepers span identities? | One chain for the ledger; or a first list for each identity, as with rosters | For each identity. With one chain, a node of the parent could have a bank pin a list made under the successor, and the true succession would then seem to go around the pin. It also lets rosters and lists share one verifier. |
| How many keepers sign a succession? | One more than a majority if the link says `quorum`, as for replicas; or always a majority | A majority. A forger picks the link's case, so the higher number protects nothing, and it is why replicas need to countersign. |
| Who vouches for a first list under an older certificate? | The operators; the roster | A majority of the roster, which could sign a successor until then anyway. Only a roster no older than the pinned one counts, or departed replicas could list a thief's keepers. |
| An invalid first list | Halt; pass it over | Pass it over, since any node can withhold one. The first draft halted. That would stop a client of 0.4.0, on its upgrade, if it had pinned a roster from after the listing. It now pays on, and halts only at the next recovery. |
| A pinned roster that the lineage lacks | Halt; go on if keepers sign the step | Go on. A lossless recovery may drop a roster that was committed and never released, and no roster vouches for that step. |
| Where does a lineage keep the new parts? | A new type beside it; a tagged layout | A tag in place of the certificate, only when there are keepers. Stored notes and 0.4.0's messages keep their bytes. |
| How does a client use keepers? | As nodes to call; only for lineages | Only for lineages, which prove themselves. So it needs no certificate from a keeper, and none can halt it. |

## What a client cannot know

A client that hears only a thief of a retired key gets the same bytes as before the recovery, so it must answer alike in both
cases. Expiry would bound that, but needs a clock, and would stop a healthy service whose renewals fail. Waiting for a majority of
keepers on every connection would close it, at the price of making each bank's payments depend on its own paths to them. So a
client asks one keeper in the background, at its first call and every 5 s, and the rest is a stated limit.

A mirror's admission can likewise be revoked while its reply is on the way. A proof with every reply would shrink that to one round
trip, but costs a replica a signature for every read at every mirror. A proof that lasts a second costs one a second for each busy
connection. It is checked as the reply arrives, so a long poll does not stretch it.
