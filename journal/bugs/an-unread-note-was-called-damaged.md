# One failed read of the operators' note was called damage

**Found by** a model, failing each read of a start in turn.

The note was read once for each of its three layouts, and only the last error was reported. So one `EIO` became "damaged", with the advice to remove a sound note. `chosen` and `marks` gave that advice for any error.

**Fix.** Only bytes that were read are tried in another layout, and only damage gets that advice.

**Test.** `a_note_that_cannot_be_read_is_not_called_damaged`.
