# Links that dropped large packets stopped payments, and the status said that they flowed

**Found by** a model, testing with faulty outside services.

**How it showed.** With a wrong MTU the leader kept the lead, and no payment settled. `kedge status` and the followers' health checks passed.

**Cause.** Heartbeats and pings are short. A follower checked only that its own log was applied, and that log never got the block.

**Fix.** A follower's health check asks where the leader's log ends, and waits until it has applied that. A leader whose log has stood still for 3 s
pings the replicas and keepers with 64 KiB. If too few answer, it hands over to the longest other log, and is no successor itself until such pings pass.
A slow disk or link passes that test, so neither moves the lead in circles. A mirror's word no longer outweighs the leader's in `kedge status`.

A model's [sweep of slow and hung parts](../../field/availability/test_slow_or_hung.py) found the rest of it. If long requests came only through followers, none reached the leader. So no block was long, all committed, and
it kept the lead for ever. Now a follower whose request gets no reply pings the leader with 64 KiB, and tells it for as long as that fails. The leader counts it among the voters that cannot call it, and hands over once those are a majority.
One follower's bad link thus moves no lead. That takes up to 10 s for each follower that a client tries in turn. The first try went only by calls that got no reply, and failed: a new connection's handshake is lost too.

**Cost.** One more call for each batch of health checks. The hand-over takes about 12 s. Until the ledger writes format 4, a follower goes by its own log.

**Tests.** `field/availability/test_large_packets.py` and `test_slow_or_hung.py`.
