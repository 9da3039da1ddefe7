# One stalled request failed an audit that had read everything

**Found by** a model, testing the fixes to unread sources.

**How it showed.** One of two healthy gateways stalled on one read, and the other gave the file. `kedge audit` and `kedge rehearse`
ended in `archive_unread`.

**Cause.** [The fix for lagging gateways](one-gateway-spoke-for-all.md) noted a gateway as unheard at any silence, even where no answer
rested on it. No release had this.

**Fix.** A gateway is noted only when a listing or an absence had to do without it. For a verdict, one that has not failed lately is
asked again after a stall.

**Rejected.** Forgetting the note once the gateway answers another request: the listing that lacked it would still be short.

**Cost.** A gateway that has gone dark holds the first listing up for 20 s, where it was 10.

**Tests.** `field/archive/test_stalled_gateways.py`.
