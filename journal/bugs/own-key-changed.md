# Two callers were not told the truth because their own key had changed

Found by models, testing the clients.

| how it showed | cause | fix |
| --- | --- | --- |
| An accepted loss took a bank's new key and its last payments. The bank got `unavailable` for ever, and `--accept` failed | Nodes gave an unlisted key no lineage, so the client never saw the loss | An unlisted key gets a lineage if it crosses a possible loss. A client that an approved successor does not list halts with what that admits |
| `key rotate` of the caller's own key sometimes ended in `outcome_unknown` | After 200 ms the client asked the nodes for their status, was refused, and gave up the attempt whose reply was on its way | A request that revokes the caller's key is waited for 10 s before any other node is tried |

**Cost.** Whoever has a certificate from before a loss can read the public lineage since then. A change of one's own key
through a node that hangs takes 10 s longer.

**Tests.** `field/keys/test_changed_keys.py`; the recorded conversations of `crates/follower`.
