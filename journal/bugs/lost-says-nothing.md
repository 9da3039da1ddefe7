# `kedge lost` said "nothing" of a disk with lost payments

**Found by** a model, reviewing the code; and two more, testing recovery and the operator's tools.

**How it showed.** It exited 0, after which the runbook has the disk wiped, when:

1. the payments were made under a later identity than the one that the operators went back to;
2. a recovery that was killed had left a dangling log, which it read in place of the one that served;
3. the log was damaged: it stopped there, unsaid;
4. the service had gone on on new machines, so that a replica which was handed the certificate found nobody to ask for the links.

**Cause.** It chose one log by its epoch, and took "could not read" for "none". In the last case the replica knew its mirrors only
from a directory, which it cannot load under the new certificate.

**Fix.** `crates/local/src/lost/listing.rs` reads every log that has opened, those in `set-aside/` too, and the command exits 1 with
whatever it could not read: damage, a log that ends before its `reach`, or missing segments. A log that descends from the very loss
that was named cannot be told from the living ledger by the disk alone, so the command asks. A replica notes up to 32 mirrors in its
data directory, and asks them. One that returns with a damaged log after an accepted loss raises an alarm.

A model that attacked this found that sealed segments with no log after them, as in an archive or a cut copy, still passed for nothing.
They are now named too. Another found that the note of an abandoned recovery made lost payments pass for kept, so `--recovery` refuses
a note that does not accept the loss named (`field/losses/test_lost_notes.py`).

It does not go on to the intact frames behind damage: without the blocks between, nothing shows which log they belong to.

**Cost.** `--after` on a node that has run since the recovery now exits 1. A new note, `mirrors`, is a hint that older releases ignore.

**Tests.** `field/losses/test_lost.py`.
