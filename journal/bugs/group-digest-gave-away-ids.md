# A group's digest let one payee guess the other payments' ids

**Found by** a model, testing the core.

**How it showed.** The payee of one member found the other's id, `invoice-NNNNN`, in under a second.

**Cause.** Each leaf held an unsalted hash of all the ids, by which a repeat was recognised.

**Fix.** A leaf holds the group's size and its own position. A repeat is recognised by those, and by its members' consecutive seqnos. Keying the hash with the block's secret would not do, since a look-up has only the leaf.

**Cost.** Format 4's leaves of groups changed, and are 14 bytes shorter. An atomic request's ids are read from memory once more.

**Test.** `field/holds/test_other_banks_secrets.py`, and the model of holds.
