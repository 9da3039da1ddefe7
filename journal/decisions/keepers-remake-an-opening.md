# Keepers make an opening again, and compare

Five [false successors](../bugs/keepers-signed-a-false-opening.md) passed the keepers, each by a field that nothing checked. A check for each would have left the voters, the commit point, the order of the leaves, the certificate's dates and its URLs.

So the minter's functions are in `node/src/opening.rs`, and a keeper calls them too. What the minter still chooses:

| input | judged by |
| --- | --- |
| the key and the block's secret | nothing |
| the seats, and which list of keepers | `rules/src/opening.rs` |
| signed words on earlier recoveries | their signatures, and the length that a ledger can record |
| which cuts have evidence, each once | the keeper's own digests, and `may_record_cut` |
| for operators only: their changes | `rules/src/opening.rs`, by the approved plan |

**Without the key.** The block is executed under a stand-in key, since only its header's signature depends on that. The certificate is built around the signature that it came with, which is then verified.

**Not built: the operators' changes from the plan.** They also depend on which spares the command found lost, and on what each release's minter added. Refusing an honest minter would stop every recovery, and that minter is a machine which the operators have named.

**Not built: dropping the grounds' and the installation's spare signatures.** The record's hash covers them, and keepers of 0.6.0 must get the same. They are [bounded](../bugs/a-long-certificate-spoilt-a-keepers-note.md) instead.

**Before format 5,** a record may be from 0.5.0. There a certificate may lack the scope, and the lineage is checked only by its lists. Nobody signs orders in those formats.
