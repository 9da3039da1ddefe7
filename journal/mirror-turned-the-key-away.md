# A mirror that turned the key away was taken for dead

**Found by** a model, following the runbook.

**How it showed.** An operator's key was rotated, and every replica was lost before the archive had that. The command ran from an older
copy of the operator's folder. Both mirrors ran and held everything, but were listed as silent. The recovery dropped their payments and
brought the revoked key back.

**Cause.** A mirror hangs up on a key that it does not know, and the command took any failed call for silence.

**Fix.** A mirror that finishes its handshake and then gives no report is named. With too few disks the refusal is `not_admitted`, and
`--accept-loss` plans nothing. `--accept-loss-after` still goes on, with a warning, so a mirror that lies or lags blocks nothing for good.
It is judged by the command alone, and so needs nothing new of a mirror.

**Cost.** A mirror that dies in mid-call, has lost its disk, or has missed the key's admission, gets the same words.

**Test.** `test_a_mirror_that_turns_a_revoked_key_away_is_not_taken_for_dead`.
