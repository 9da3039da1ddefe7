# A node denied its ancestors until it restarted

Found by the simulation's random disasters, once they took the last resort: seed 86.

A new keeper restored from a snapshot of the parent identity. Proving that snapshot collects the chain of links, before any state
is known. The one replica with the first epochs' segments did not know the keeper's key for a moment, so the chain ended early, and
nothing ever collected it again. The keeper then told a bank that the first certificate "is not among those that led to this node's".
Any node that restored so would have done the same, and its report would have left out the losses of the earlier links.

The restored state holds every link, from format 2 on. A restore now completes a short chain from those.
`stories/forgetful_disks.rs` has the test.
