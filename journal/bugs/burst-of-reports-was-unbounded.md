# A burst of reports made all its look-ups at once

**Found by** a model, testing the fixes to the clients. Six pacs.002 of 1,000 transactions came together on a heavily loaded machine. More than 1,400 got 503, where the gateway of 0.6.0 answered all.

**Cause.** When the gateway's gatherers went, so did their bound on look-ups of other banks' payments.

**Fix.** A gateway again makes at most 64 of them at once for its reports and returns.

**Test.** None, since it depends on load. The burst was not run again.
