# `kedge pay` lets a duplicate settle after a loss

**Found by** a model, testing the fixes to the clients. A UETR settled for 1.00, and the same UETR for 900.00 was turned away. After an accepted loss the 900.00 came first and settled, and the 1.00 was refused.

**Cause.** Only a gateway sets and looks up [the id that bars a duplicate](duplicate-settled-after-a-loss.md). `kedge pay --agents` does neither. By reading, a CSV row that got `id_conflict` is the same.

**Open.** No fix has been tried. `pay` should share the gateway's `Bars`: look them up before it sends, and note one on `id_conflict`. A row needs a bar from its id and values.

**Test.** `field/gateway/test_duplicates.py`, marked as a known issue.
