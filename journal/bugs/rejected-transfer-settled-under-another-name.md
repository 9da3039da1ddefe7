# A rejected transfer settled under another name of its agent

**Found by** a model, testing the fixes to the clients. A transfer with no UETR got RJCT under two listed names of its agent. After a loss it came again under the second, and settled.

**Cause.** The second was answered from the first's rejection. Its own id was neither used up nor noted.

**Fix.** The gateway cancels the transfer's own id before it answers from a failure under another name.

**Cost.** A cancellation for each such answer. A further repeat gets DS02, not the first reason.

**Still open.** A cancellation or a stand-in holds no message, so it is not matched to a name that only the file of agents links. A transfer that got RC01, or whose rejection was lost, settles under such a name if it was never sent under that one before.

**Test.** `field/gateway/test_other_names.py`. The test of the open case is expected to fail.
