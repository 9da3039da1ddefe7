# A deployed certificate accepted a loss

**Found by** a model, testing the clients. A bank's payment was lost, a deployment copied the new `service.pem` in, and the bank paid on.

**Cause.** Any unknown certificate that was not older counted as a person's decision, and erased the checkpoints and halts.

**Fix.** A client finds its own way to a newer certificate of its ledger, or halts. At first it simply ignored the file. A model, testing that, had it pay at lost replicas that had returned, and on the real service with a drill's certificate. So no node now passes that has not come by way of the file's identity, or superseded it under an approved plan. Without that exception, which a model pointed out, a bank halted for a certificate that the operators had abandoned. Where it cannot follow, it takes the certificate and keeps its checkpoints. `kedge recover` is a person's decision, so it lists what it publishes in a file beside the certificate. Writing the state from `recover` instead would have left a crash between two files.

**Cost.** A bank needs `kedge follow --accept` wherever it used to copy the file, also after a lossless recovery that nobody signed for, and even if it otherwise uses only Python. A recovery syncs one more small file.

**Tests.** `field/following/test_unseen_losses.py` and `test_shared_folders.py`.
