# Three limits that no change can lift

**Found by** a model that reread the manual's warnings for losses, wrong answers and leaks. Each has a test in `field/keys/test_open_limits.py` that is expected to fail.

| limit | why it stays |
| --- | --- |
| A caller that checks only TLS believes a revoked mirror's certificate | It asks nothing but whether the service's key signed that certificate, and reaches only the thief. A signature cannot be taken back, and [expiry](../bugs/revoked-mirrors.md) would not reach those already issued. A recovery changes the key |
| A receipt confirms a guess at a neighbour that 0.1.0 recorded | The neighbour's unsalted hash is a node of the signed tree, and every proof of that leaf needs it. Hiding it would change the roots that earlier receipts name |
| With every replica lost, payments between the backup or archive and a mirror's log cannot be read | No disk that is left has them: the mirror began from a snapshot, or its bounded log has passed them. Their effect on balances is in its snapshot |
