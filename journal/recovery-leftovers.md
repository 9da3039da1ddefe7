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

The tests are in `test_recovery_verdicts.py`. A bank that calls a node which is cut off, and then pays through the others, can still be
found wrongly. Nothing that survives knows of those payments, and the bank halts by its own checkpoint.

## A revocation that only a returning mirror knows

An accepted loss lists a revoked key again. **No fix exists** once the recovery is over: the revocation is under the retired key,
which a thief may hold, and repeating it unasked would let him revoke anybody. The node's alarm now names each key and node that its
lost branch shut out, [until that is done again](alarms-about-losses.md). **Test:** `test_lost_revocations.py`.

## Not fixed

- A deposed leader's tail that a loss keeps can be dated before a time which the lost replicas made final. Its dates are signed,
  nothing that survives knows that time, and dropping the tail could drop acknowledged payments.
- A mirror's snapshot without its manifest cannot be sealed onward, and only a replica has the manifest.

These were found too late to try a fix. Each has a test that is expected to fail.

| how it shows | cause |
| --- | --- |
| History that a mirror holds is unreadable after a killed run and the loss of the backup | what that run sealed leads as far, so the mirror is not read |

## Cost

A mirror that lies can hold a recovery up for longer, until it is stopped. Reports and the install have more last fields.
