# A long certificate spoilt every keeper's note

**Found by** a model, testing the keepers' guard. An intruder answered the keepers' call for an HTTPS certificate with 17 MiB of zeros. After a restart all five called their notes damaged, and no recovery found a keeper.

**Cause.** The reply was stored unchecked. A note was written at any length, and read up to 16 MiB.

**Fix.** A certificate must be for the keeper's own key, and issued by its anchor. A snapshot's receipt must be the one that was asked for. No note is written to a disk that could not be read back.

One bound for the whole note would let him fill it, and leave no room for the operators' fence. So the fence, the record, the lineage and the certificate each have a share, in `keeper/shares.rs`. A keeper also refuses a succession with more signatures than a ledger could record, since each later lineage would carry it.

**Cost.** None that an honest service meets. A successor's record may take 5 MiB.

**Tests.** `field/keepers/test_keepers_notes.py`, those in `store/src/note.rs`, and the padded record in `by_falling_silent_he_drops_no_payment_lists_no_node_and_gets_no_rival_successor`.
