# Smaller faults of a recovery

Found by models that tested or read the recovery. The tests are in `field/`.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A mirror whose log took over 20 s to read was passed over, with its payments | one limit for any size | if no other has as much, it is read again alone, and earns a second with each 32 KiB. Letting every mirror earn was tried first: a slow one then held up a fast one's equal log | `test_slow_mirrors.py` |
| With a backup and a mirror, all history before the last recovery was unreadable | the mirror's snapshot let the run succeed, so `service.opening/` was never handed in | it is also handed in for a hole. A machine that searched again kept the shorter log that it had first found, which made the test fail one time in five; it now takes the longer | `test_recovery_carries_over.py` |
| Once it was, a mirror never rejoined if the history had a hole just before its books | a replica accepted a feed that it could not read, and dropped it | it reads first, at the cost of one more read | `test_mirror_disasters.py` |
| An opening with a segment over 64 MiB was not handed in | one call for each file | parts of 4 MiB | `test_later_recoveries.py` |
| After a move to machines with slow clocks, payments were dated before a final time | the time floor stayed on the old disks | the install carries it | `test_recovery_carries_over.py` |
| Root's replacement of the operators ran with no warning | the directory was not restored before the fence | it is, if any machine names a key | the same |
| A clean stop in an election recorded a loss of nothing | a token's holder was inferred from the last entry's term | it is noted beside the key | `test_recovery_verdicts.py` |
| A receipt from a hole condemned the files as damaged | the read's error was passed on | the root is compared first; failing that, the receipt is named | `test_after_a_hole.py` |

## After a run was killed at its record

The tests are in `test_unfinished_recoveries.py`.

| how it showed | cause | fix |
| --- | --- | --- |
| One of a lossy successor's three machines died, and every run was refused for ever | its record needs all three, which the dry run did not check | both refuse first, and name `--supersede` |
| A new plan published the recorded successor, was refused as used, and the banks halted after a third | the minter let only the same plan through an unopened identity | also one for its parent, of the same version or superseding the first. The dry run counts who can still sign |
| `service.opening/` was not handed in again once its copy was lost | a fenced machine took no file | it does, if it has no log of the identity |
| A plan to finish a lossy attempt was refused after publishing it | its floor came from a mirror that had returned with more | the floor goes no further than that attempt |
| After two killed runs, a third plan said that banks would follow, and they halted | the published identity's own step was unsigned | the operator's note says so, and the dry run too. They still halt |
| No plan accepted the loss that its run needed | the plan took the grounds of the recorded link | it takes the earlier of those and this run's |

## The dry run's word on each bank

| how it showed | cause | fix |
| --- | --- | --- |
| A loss that a bank had reconciled was NOT FOUND in the next disaster | the claim with which it halted stayed its highest | a claim lapses when the bank acknowledges a loss |
| An idle bank's lost payments were "found" | its claim was from before them | only a bank that called a node after that last heard from a leader is found |

The tests are in `test_recovery_verdicts.py`. A bank that calls a node which is cut off was [still found wrongly](dry-runs-that-claimed-too-much.md).

## A revocation that only a returning mirror knows

An accepted loss lists a revoked key again. **No fix exists** once the recovery is over: the revocation is under the retired key,
which a thief may hold, and repeating it unasked would let him revoke anybody. The node's alarm now names each key and node that its
lost branch shut out, [until that is done again](alarms-about-losses.md). **Test:** `test_lost_revocations.py`.

## Not fixed

**A tail that a loss keeps can be dated before a time that was final.** A leader writes a payment dated 17:59, and is cut off. The others
give a statement up to 18:00, and are then lost. Either they had the payment and committed it, or they never had it. The leader's disk is
the same in both cases, and the statement lists the payment only in the first.

| the recovery | wrong in |
| --- | --- |
| keeps it, with its date | the second: it is on no statement |
| keeps it, and dates it anew | the first: it is on two. Its date is signed, too |
| drops it | the first: an acknowledged payment is lost |

So no rule is right, and the one that keeps money where it was is taken. Making a time final only once every replica has stored it
would prevent the case, and would stop statements whenever one is down. With no old replica left, nothing knows the final time at all.
The operator's clock was considered as a floor for new payments; one that is far ahead would date every payment in the future, for good.

**A mirror's snapshot without its manifest cannot be sealed onward.** Each manifest follows from the one before, and names offsets and
hashes in earlier segments, which a mirror never has. Replicas of 0.3.0 have no call that gives it. A fresh manifest would differ from the
hashes that the old identity signed in the mirror's log. And once the missing segments were put back, every audit and full replay would
work out another manifest than the new identity signed, and refuse the ledger. Marking such a new start needs a new format.

## Cost

A mirror that lies can hold a recovery up for longer, until it is stopped. Reports and the install have more last fields.
