# A transfer settled after a gateway had rejected it

**Found by** a model, testing ids, holds and the gateway. It got RC01, and was paid under a new UETR. The first message then reached a gateway with a newer file of agents, and paid too.

**Cause.** For faults of its own the gateway only looked the id up, and an unused id is not final.

**Fix.** It cancels the id before it rejects for the agents, the date or the size. Other faults lie in the transaction itself, so every gateway finds them.

**Cost.** A write and a read more for each such rejection. A transfer that came too early needs a new UETR.

**Test.** `field/gateway/test_rejections.py`.
