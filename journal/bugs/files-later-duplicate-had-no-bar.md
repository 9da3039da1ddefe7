# A file's duplicate with a later date settled after a loss

**Found by** a model, testing the fixes to the clients. `kedge pay` said `id_conflict` for it. After a loss it settled, and the real payment was refused.

**Cause.** No bar was noted for a transfer that may be a repeat. That suits the gateway, which gives it no status. But `pay` refuses it.

**Fix.** `pay` bars its spelling, unless that would bar the first too.

**Still open.** The two have the same bars if they differ only in the header's date, so then none is noted.

**Test.** `field/gateway/test_other_names.py`.
