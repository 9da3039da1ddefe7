# A segment with one rotten bit in its slice was never copied

**Found by** a model, testing the operator's tools. Every disk was lost, and one bit of one slice had rotted in the archive. All could be read, but no node took that segment. The next disaster took its 509 transactions.

**Cause.** A node fetched only a copy that was right to the last byte. So did a backup, and the opening that the operator's folder keeps.

**Fix.** Where no good copy is to be had, one whose entries prove goes to every disk, archive and backup that has no such one. It replaces nothing that could not be read. It still does not count as a verified copy, so the alarm stays, and the node goes on looking for a better one.

Sealing it again would end the alarm. That takes the whole state at the segment's start, beside the running one, and was not built.

**Cost.** While the damage lasts, each further try reads the node's own copy once more.

**Test.** `field/archive/test_damaged_derived_parts.py`.
