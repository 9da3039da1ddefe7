# A large message on a slow link never got its answer

**Found by** a model, testing the clients. At 1 Mbit/s to the service, 950 transfers settled and got 503 every time. At 0.75 Mbit/s to the gateway they got 408.

**Cause.** The gateway gave each transaction `--timeout` in all, and each body 30 s, however well the bytes moved.

**Fix.** Only the client's patience ends a wait, and that counts silence. When a request has used it up, those queued behind it fail too, so an outage is still answered soon. A body is read by the API's rule.

**Cost.** In an outage longer than `--timeout`, a message that has to queue may get its 503 before its own time is up.

**Test.** `field/gateway/test_waits.py`.
