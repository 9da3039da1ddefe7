# `apply` could not do without a site that was down

**Found by** a model, testing the operator's tools.

**How it showed.** With a needed site down, `kedge apply` could neither lower `sites_needed` nor replace the site. It said that no leader had a majority.

**Cause.** It begins by reading the directory, and such a leader confirms no read. A follower replaced the leader's reason with its own.

**Fix.** That leader shows an operator the directory at the end of its log, if asked for an unconfirmed one, once a majority has answered it. The command plans from that, and checks the result with a confirmed read. Followers pass the leader's reason on.

**Cost.** While its first read waits, the command asks each replica's status ten times a second. A new node with no named site cannot end the want, since operators' keys do not take its plan for one that moves sites.

**Tests.** `field/availability/test_lowering_sites.py`.
