# An audit advised removing sound snapshots that it could not read

**Found by** a model, failing each read of an audit in turn.

**How it showed.** After one failed read of a snapshot or a piece, `kedge audit` said that the snapshot does not verify, and to remove it. It may be the only one
beyond a gap. `kedge verify` had the same words.

**Cause.** The code was `copy_unreadable`, but the sentence was the same for every code.

**Fix.** Both say that it could not be read. An audit with any unread snapshot advises only trying again.

**Cost.** None.

**Test.** `test_a_drill_of_an_archive` in `field/unread/`.
