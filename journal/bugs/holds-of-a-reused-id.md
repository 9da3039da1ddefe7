# A forgotten id's hold or return was taken for that of its next use

**Found by** a model, testing `forget_ids_after`. A hold was rejected under a reused id, and its decider was told the old hold's `settled`. In an atomic decision the other leg then settled alone. And a payment under a reused id was `already_returned`, by a return of the old one that had been held.

**Fix.** A decision also looks up the id's last use, and takes no ending from before it. An id is not free while a held return names it.

To compare where the return was placed would not do. A look-up finds only the last return under a key. If the old one were confirmed after the new payment's own, it would hide that one, and the payment could be returned twice.

**Cost.** One more key for a decision that is not answered from memory, and one probe of the open holds for each new id.

**Test.** `field/ids/test_reused_ids.py`.
