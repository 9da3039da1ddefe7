# A held lock hung `pay` past its timeout

**Found by** a model, testing the clients: a retry waited for ever while the file of rejections was locked. Another model then read every lock of both clients.

| wait | fix |
| --- | --- |
| the lock on the rejections | After 0.5 s the note is appended without it. Only the change to a new file is left for later |
| the disk under them | It has the client's patience |
| `operator.lock` | A command waits for `--timeout`, or 30 s if it has none, and then says so |
| asking for the bank's name, in a gateway | Callers asked in turn, so in an outage the hundredth waited a hundred times the timeout. Each now asks at once |
| `Pending::resolve`, likewise | Those who waited during a failed try share its error |

The others end by themselves: the state's lock after 0.5 s, and Python's queue for it after 5 s. A batcher's queue holds at most a few rounds of requests. A disk that hangs under the state can still hold up a client as it opens or closes.

**Cost.** Each batch of rejections also syncs its folder.

**Tests.** `field/paying/test_held_locks.py`, `field/gateway/test_waits.py`, `client/tests/calls/advice.rs`.
