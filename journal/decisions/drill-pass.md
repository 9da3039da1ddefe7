# A pass for a drill's machines

**Problem.** A drill asks the real service whether each caller's key is still listed. Its machines may be spares that the service does not
list, so [the service answered any key](../bugs/drills-and-revoked-keys.md). A stranger who knew a fingerprint could learn its role.

| option | why not, or why |
| --- | --- |
| Answer only listed nodes. | A drill on unlisted spares would have no callers. |
| Leave it as a known issue. | That was done at first. It is one bit, but a leak under default settings. |
| The operator who starts the drill signs its machines' keys. | Chosen. The ledger does not change, and a copy is of no use without one of those keys. |

Each machine stores the pass as the note `drill-pass`, and sends it with each question. The service answers a listed node, or a key that
the pass names while its signer is a listed operator. So revoking that operator also closes the drill to its callers.

**Cost.** A question may now have 4,096 bytes, where it had 256. A drill that 0.4.0 began on unlisted machines has no pass, and must be started again.

The test in `field/backups/test_drills_apart.py` that was expected to fail now passes. The commit is 5e7d4352.
