# A last resort that its new keepers could not restore

A storm of backups failed in about one run of six. The backup had a gap, and was cut short just after a snapshot, so the transaction with that snapshot's evidence was lost.

The last resort crossed the gap by the snapshot, since the parent had signed its receipt and was still the anchor. The successor endorsed only what was kept. So to its new keepers the receipt was a retired key's word,
and they had no other way to the state. The service never opened. Nothing was lost or forged.

The test excused one wording of the keepers' refusal, and there were two.

| option | outcome |
| --- | --- |
| Refuse such a snapshot in the recovery | The backup would restore only up to its gap, and lose payments that it holds |
| Have a replica write a snapshot before the keepers count | Its receipt would be for a block that is not released |
| **Use the snapshot as mere bytes** | The opening has the evidence of the parent's last cut. A state that leads to that digest is proved, whatever it was made from |

It is tried only where a restore would otherwise refuse, and only for a snapshot whose tree is the ledger's at its cut. Before, 6 of 22 runs of the storm stopped. After, 40 of 40 passed.
