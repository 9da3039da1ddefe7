# A mirror that turned the key away was taken for dead

**Found by** a model, following the runbook.

**How it showed.** An operator's key was rotated, and every replica was lost before the archive had that. The command ran from an older
copy of the operator's folder. Both mirrors ran and held everything, but were listed as silent. The recovery dropped their payments and
brought the revoked key back.

**Cause.** A mirror hangs up on a key that it does not know, and the command took any failed call for silence.

**Fix.** A mirror that finishes its handshake and then gives no report is named. With too few disks the refusal is `not_admitted`, and
`--accept-loss` plans nothing. `--accept-loss-after` still goes on, with a warning, so a mirror that lies or lags blocks nothing for good.

That first fix was judged by the command alone, and the black-box checker found what it broke: a replaced mirror, on an empty disk, knows no
keys and hangs up on everyone. So after the plainest loss of every machine, `--accept-loss` planned nothing. Rewording the refusal did not
help. Now a mirror with neither a directory nor a log says so to any caller, and is neither in doubt nor silent. Its word outweighs no other
mirror's: one that knows the key to be revoked still stops the plan.

**Cost.** A mirror that dies in mid-call, has missed the key's admission, has a log but no keys, or is empty and runs 0.3.0, gets the same
words. A stranger can learn that a mirror is empty.

**Tests.** `test_a_mirror_that_turns_a_revoked_key_away_is_not_taken_for_dead`, which has an empty mirror beside the one that knows, and
`test_a_mirror_on_an_empty_disk_casts_no_doubt_on_the_key`.
