# A recovery sealed an altered term or format into the ledger

**Found by** a model, testing recovery.

**How it showed.** With one entry's term raised in the archive, the recovery passed, but each replica called the segment that it had sealed damaged,
and never uploaded it. With a head's format lowered, every later segment inherited that. Either way the next recovery was refused.

**Cause.** Four readers each had their own check of a block. The search's was the weakest, and the scrub's judged afterwards.

**Fix.** They share `Entry::check_signed`. A recovery takes the format from the state, and holds a head against its link.

What 0.4.0 sealed in this way must still open. So terms are not judged in an ended epoch's segments, formats 1 to 3 may stand for each other where they were
handed down, and an audit accepts a head that evidence covers.

**Not chosen.** To derive a head from the segment before: that one's last id and memberships are unsigned too, so one altered copy would spoil a true one.

**Cost.** A copy with a false term is cut there like any damaged one. If it is the last copy, the recorded loss begins there.

**Test.** `test_an_altered_head_spoils_nothing`, `test_a_copy_with_a_false_term_gives_way_to_a_true_one`,
`test_what_the_last_release_sealed_from_an_altered_archive_is_whole`.
