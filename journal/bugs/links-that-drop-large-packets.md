# Links that dropped large packets stopped payments, and the status said that they flowed

**Found by** a model, testing with faulty outside services.

**How it showed.** With a wrong MTU the leader kept the lead, and no payment settled. `kedge status` and the followers' health checks passed.

**Cause.** Heartbeats and pings are short. A follower checked only that its own log was applied, and that log never got the block.

**Fix.** A follower's health check asks where the leader's log ends, and waits until it has applied that. A leader whose log has stood still for 3 s
pings the replicas and keepers with 64 KiB. If too few answer, it hands over to the longest other log, and is no successor itself until such pings pass.
A slow disk or link passes that test, so neither moves the lead in circles. A mirror's word no longer outweighs the leader's in `kedge status`.

**Cost.** One more call for each batch of health checks. The hand-over takes about 12 s. Until the ledger writes format 4, a follower goes by its own log.

**Tests.** `field/availability/test_large_packets.py`.
