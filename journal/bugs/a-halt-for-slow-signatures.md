# A halt for slow signatures

Under load, a bank that had lost nothing halted with "too few replicas say that it opened". A replica that lacked the signatures on
its recovery answered "not yet" for 5 s after it began to serve, and then gave the lineage without them, which means "never".
Keeping one replica from signing for 10 s shows it on 0.4.0.

A longer wait only moves the fault. Always answering "not yet" hides a recovery that really has no signatures, at which a person
must decide. So a replica now says "never" only once a majority of the voters neither holds the signatures nor is gathering them.
The price: while too many of a plan's replicas are down to sign, banks find the service unavailable, and do not halt.
