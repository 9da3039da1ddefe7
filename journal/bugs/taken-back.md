# A replica that a roster had dropped never came back

**Found by** two models, testing the core and the runbook.

| it showed as | cause |
| --- | --- |
| `kedge replica add` of a replica that a recovery had left out waited without end, though the runbook advises it | the node saw itself in an earlier roster and not in the newest, and concluded that it had no place. But it enters the roster only once it has joined |
| a spare that had been a replica did not follow a recovery that it missed | the same. Spares are in the signed policy only under `banks_follow = "approved"` |
| a replica that was made a spare, and promoted again at once, exited with `io_error` | destroying the other identities' keys also zeroed the draft of the key that it was storing |

**Fix.** The node asks the successor, whose directory knows. Only if none answers does the roster decide. Key files change under one lock.

**Cost.** A node that was left out asks the new replicas one more question each second.

**Tests.** `field/membership/test_taken_back.py`, whose two tests were seen to fail with the fix taken out (the first used to hang instead), and `a_key_that_is_being_stored_is_not_destroyed_as_a_draft`.
