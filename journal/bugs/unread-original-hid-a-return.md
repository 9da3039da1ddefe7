# A return whose original could not be read came as a plain credit

**Found by** a model, reviewing the design. With the original's segment lost, a later part came as a camt.054 with no UETR, and the cursor moved on.

**Cause.** A failed look-up was read as "no original". One unread reason likewise dropped all of a page's reasons.

**Fix.** All three inboxes end the page before the item that cannot be explained, in `pages.rs`. A page that would begin with it is a 503.

**Cost.** An inbox waits at that item until the file can be read again.

**Test.** `test_a_page_ends_before_a_return_whose_original_cannot_be_read`.
