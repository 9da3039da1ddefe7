# What an operator meant is in the ledger

**The problem.** In 0.4.0 a leader remembered which subjects it had answered for, and which removals were forced. Refused requests moved that memory, so one stolen key could stall an approved rotation. A new leader forgot the force. A request with no precondition could undo a freeze.

**The choice.** Each accepted request leaves an `intent` leaf and a leaf for every change, and the directory keeps a version for each subject. The header keeps its form, so clients of 0.4.0 work unchanged.

| option | why not |
| --- | --- |
| One version for the whole directory | Any accepted change, such as a thief's freeze, would turn back every other |
| A version for each account | The state would grow with every account that was ever changed. 1,024 groups take about 8 KB |
| A counter or a seqno as the version | A ledger that is rolled back uses those again. The version keeps up with the clock instead |
| A precondition that outlives its leader | It may name a version that never commits. A sender that still waits has it renewed |
| Refuse every listing without the header | A key that was never revoked undoes nothing. Only a ledger that began before format 4 cannot tell |
| Let a refused request cancel an approved plan, as before | That is the thief's stall. So a change that alters nothing now needs its approvals too |

**What remains.** Another operator's listing of a key that is still listed does not turn a late revocation back: it looks the same as a thief's, so the revocation wins. Until format 4 begins, a leader keeps one version for everything, which a revocation passes over.

**Old releases.** 0.2.0, 0.3.0 and 0.4.0 all offer version 2, and their votes and appends have the same bytes. Strict decoding alone would let 0.3.0 lead. So a replica calls each node that connects under version 2 back, with a question that only 0.4.0 answers. It does so for each connection, since a machine can be put back to an older program. During the upgrade, a node of 0.4.0 that cannot be called back is therefore turned away.
