# Four reads that were wrongly refused

Found by models, testing the clients. None of the fixes has a cost.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| After a loss that its client had followed, a quiet reader got `history_lost` from its own last page | A busy reader's 512 old places pushed its place out | A place that has been read on from is forgotten first | `python/tests/test_places.py`, `client/src/places.rs` |
| So did an operator's Rust feed, always | Places were tried only after a refusal, and an operator's page has `losses` instead | Such a page is asked for again by cursor | `e2e/following/approved.rs` |
| A bank was told that a change to its own limit did not exist, when it asked for the receipt | Only payments were proved to banks | Any salted leaf that it may read is. One in format 1 is refused with the reason | `field/reads/test_own_receipts.py` |
| A checkpoint or cursor just after a lost segment could not be proved | The check for a salt read the leaf at the multiple of 64 below | An upgrade ends at such a multiple, so a salted leaf that is no upgrade's is enough | `field/following/test_unproved_checkpoints.py` |
