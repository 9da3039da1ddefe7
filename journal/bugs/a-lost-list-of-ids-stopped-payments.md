# A list of ids that was cut out of one segment stopped payments by id for good

**Found by** a model, testing the operator's tools. Every disk was lost, and one segment in the archive lacked its list of ids, or all from there on. No id but a new UUIDv7 was taken again.

**Cause.** A list was made again only from entries that the segment's trailer and summary led to.

**Fix.** It is made from the entries as the reader finds them, which walks the file if it must. The ledger's hash of the list still fixes the result. It needs a sound manifest of the segment before.

**Cost.** None.

**Test.** `field/archive/test_damaged_derived_parts.py`.
