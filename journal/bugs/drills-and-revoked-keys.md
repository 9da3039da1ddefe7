# A drill served the real ledger to revoked keys, and its changes edited the real files

Found by a model, testing the operator's tools.

| how it showed | cause | fix |
| --- | --- | --- |
| A key that was revoked after a drill began still read the real payments there | The drill's directory is a copy, which hears of nothing | At each request the drill's host asks the real service whether it lists that key in that role. A warm spare catches up and looks; any other asks a replica, by a new inquiry. With no answer the caller gets a 503 |
| A revoked operator could still open a drill's streams | The same | The host must admit that operator too |
| One operator added an auditor on a drill, who then read the ledger | A drill set `operators_needed` to 1 | It keeps the number. The first fix also refuses a key that only the drill lists |
| `replica remove --dir office --identity drill.pem` filed the real spare as removed | The commands edited the folder whichever service they had called | They edit it only for the folder's own identity, or another of its ledger that is no drill |

Passing revocations on to the drill was rejected: it fails open whenever the news does not arrive, and a drill from an
old backup brings back keys that were revoked before it began.

**Cost.** A drill that cannot reach the real service serves no caller, though it still opens. Each request to a drill
costs the service one confirmed read, which concurrent requests share. Any node can ask whether a key that it names has
a role that it names. Each request to any node makes one more small allocation.

**Tests.** `field/backups/test_drills_apart.py`.

**Not fixed.** That question is answered for any key, as a known issue's test there shows. The host of a drill may be a spare that the
service does not list, and it holds nothing that a stranger could not make. Refusing unlisted keys would leave such a drill with no callers.
It would take an operator's signed word for the host, which a drill does not carry. The asker must know the key's fingerprint, and learns one bit.
[A drill now carries that word.](../decisions/drill-pass.md)
