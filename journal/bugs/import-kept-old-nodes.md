# An import kept the other service's spares, mirrors and settings

**Found by** a model, testing the operator's tools.

**How it showed.** After `recover --import` of a real service's backup, its spare and mirror got the new service's payments. If a name recurred, the import failed after its dry run had passed.

**Cause.** The opening replaced only the people's keys, the replicas and the keepers. It stated a setting only where that was not the default, so the old `sites_needed`, `banks_follow` and `forget_ids_after` could stay too.

**Fix.** The opening first removes every spare and mirror, and resets those settings. No old replica is reported as lost, since a new node of that name would be filed as removed. Stops stay, and so do caps unless the file lists some: both only restrict.

A model later suspected that resetting `forget_ids_after` lets an id be paid twice. It does not. What is forgotten is marked in the segments' manifests, which an import keeps, and that mark never goes back. So a forgotten UUIDv7
is still refused, and no more ids are forgotten. Any other forgotten id pays again, as it did before the import and would with the setting kept.

**Cost.** None.

**Test.** `field/backups/test_import.py`.
