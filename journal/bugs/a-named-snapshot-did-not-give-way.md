# A damaged snapshot under `--snapshot` stopped a recovery onto empty machines

**Found by** a model, comparing the manual with the brief. The promise had been reworded to fit.

**Cause.** The trial before the fence refused any file that did not parse, if the machine could not read a log yet. Live replicas replayed in full, with no word in the dry run, and did so for a missing file too.

**Fix.** A file that is missing or unreadable is refused before the fence. One that was read and failed is named, and a full replay takes its place. If a gap bars that, the other snapshots are tried.
The dry run says which, and so has empty machines restore whenever a snapshot is named.

**Cost.** The replies to `TryChoices` and `Stage` carry warnings. Release 0.6.0 sends no bytes there and ignores any, so the protocol's version stays.

**Tests.** `test_a_named_snapshot_gives_way_if_it_is_damaged_and_is_refused_if_it_is_missing`, `test_a_damaged_named_snapshot_costs_no_payment`.
