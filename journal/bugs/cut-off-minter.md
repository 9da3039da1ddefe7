# A replica that reached no other was chosen to make the new key

**Open. Found by** a model, whose test cuts one follower off from the other nodes and then recovers.

**How it showed.** The command reached all five replicas, fenced them and minted. It then refused with `too_few_replicas`, since no other replica could get the key. The service stayed closed.

**Cause,** by reading. The minter is chosen among those that answer the command, and the holder of the best log comes first. Whether the others reach it is not asked. The attempt begins
again only if the minter stops answering the command, so a repeat may choose it again.

**Fix.** None has been tried. An attempt whose key reaches too few should begin again with another minter.

**Test.** `test_slow_or_hung[follower-link-hung-recovery]`, which excuses that refusal alone. It shows only when that follower is the one chosen.
