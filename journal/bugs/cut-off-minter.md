# A replica that reached no other was chosen to make the new key

**Found by** a model, whose test cuts one follower off from the other nodes and then recovers.

**How it showed.** The command reached all five replicas, fenced them and minted. It then refused with `too_few_replicas`, since no other replica could get the key. The service stayed closed.

**Cause.** The command prefers a minter that the others reach. But where the service has keepers, it took the nodes' word for the links that they keep trying, and that word
was from before the cut. It also began again only if the minter stopped answering the command itself.

**Fix.** An operator's run has every link tried afresh, and chooses the minter by all that is known of them by then. If the key still reaches too few, as after a later
cut, it begins a new attempt. That is a second run in all but name: the first key was recorded nowhere, so it dangles like that of a run that was killed after its mint.

**Cost.** With keepers, an operator's look waits for one handshake between the new replicas, as it always has without them. A cut behind the fence costs an attempt,
after the replicas have given up on the key.

**Tests.** `a_recovery_gets_past_a_replica_that_only_the_operator_reaches` in the simulation cuts each replica off in turn, before the look and behind the fence.
`test_slow_or_hung[follower-link-hung-recovery]` no longer excuses the refusal.
