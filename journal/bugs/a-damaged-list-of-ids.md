# A damaged list of ids stopped payments

**Found by** a model, testing the chain of trust. After a recovery from an archive with one flipped bit in a segment's list of ids, every payment with a new id got 503.

**Cause.** A node could get a list only as stored, or within a merged run, although the segment's entries show every id.

**Fix.** When that has failed twice, it makes the list again from the entries and the manifest of the segment before. It takes the result only if that has the hash which the ledger names.

**Cost.** While a list cannot be made either, a node reads each copy of that segment every 20 s.

**Test.** `field/ids/test_damaged_lists.py`.
