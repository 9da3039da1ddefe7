# A gateway whose token was away never signs again, and says that it is healthy

**Found by** two models, one reviewing the design and one testing tokens. Every payment got 504 until a restart, or no answer at all if the token hung. `/v1/health` stayed 200.

**Cause.** After a failure only a new session was opened, in the old slot and library. The gateway's gathering waited for the key without end. The health check only read.

**Fix.** After a failure the library is started afresh, and the token is found by its label and serial number. A wrong PIN is still tried once. Every wait for the key has an end. Once a signature has failed or been given up, the health check asks for another, and fails until it gets one.

**Test.** `field/gateway/test_tokens.py`.
