# A client went on past a loss that no person had accepted

Found by models testing the clients, recovery and the manual.

| how it showed | cause | fix |
| --- | --- | --- |
| A program with `--state` paid on after its payment was lost | another client had replaced `service.pem`, which passed for a person's decision | the state beside the file shows who wrote it |
| So did a user who may only read the folder, and Python without its dependencies | their checkpoints are in no record | the state notes a loss that was `crossed`, which halts those until a person accepts it |
| One `kedge balance` followed a loss for a bank's own stack | `kedge follow --once` did not mark the folder as shared | it does, unless it accepts |
| `follow="lossless"` was dropped | the file's older choice won over one that was not saved yet | it is saved at once, and wins until it is |
| A halted bank paid at lost replicas that returned | a halt lasted one call | one that a listed node caused is stored |
| A reader at a mirror erased the proof of a rollback | a larger checkpoint replaced a smaller one on an open connection, unproved | a mirror proves its history for each reply with another checkpoint |
| `disks_attested`, then `--accept`, hid a lost payment | that halt came before the checkpoint was looked at | the halt says what the history lacks |

Closing a mirror's connections when it finds a rollback would not do: it may never have held what was lost.
A halt on an unlisted node's word is not stored, since one stranger could then stop a bank for good. Under
`banks_follow = "lossless"` a client knows no spares, so their word is such.

**Cost.** A read at a mirror that brings a new checkpoint takes one more round trip. The state has two more fields,
which release 0.3.0 drops.

**Tests.** `field/following/test_client_halts.py`.
