# Notices that ended nothing

**Found by** models: one attacking [the notice](../decisions/notice-of-a-recovery.md), one testing consensus and one testing recoveries. In each case
lost replicas returned, could read the archive, and settled payments. The tests are in `field/rollbacks/test_ended_identities.py`.

| how it showed | cause | fix |
| --- | --- | --- |
| A second loss was accepted before the archive was back | a node kept one notice | it keeps all. So does the operator's note on each identity, from which the next recovery hands them on |
| A run was killed once it had published, and a new plan finished it | that plan, and so its notice, is for the unopened identity | the notice is signed before the certificate is published, and kept in that note |
| Two operators abandoned a successor | its replicas wanted a plan for their own identity | one that supersedes it by name will do. Allowing for one version was tried first, and failed for a successor's successor |
| 64 false notices were put in front of the real one | readers take the first 64, and the new replicas found theirs still in the file | they go by the first 64 too, and so put it back in front within a minute |
| The lost replicas started just before the archive's mount, under `banks_follow = "approved"` | their own reopening moved the version on, so the plan had lapsed | a replica notes the version at each approved change, and judges a notice by that. A reopening counts once the archive has shown no notice for an hour |

Counting the reopening at the first read that finds no notice was tried on paper. It fails when the archive returns for both sides at
once, since the new replicas try only once a minute.

**Cost.** For an hour after a reopening, one operator who can write to the archive and holds an approved plan that was never run can
close the service. Under `lossless` that was always so. Any approved change ends it. A plan that abandons an identity by name serves so until that
identity is recovered, or its signers are replaced. Each node reads one file a minute for each identity
that was ever taken for lost, and writes `notice-version` after each approved change. No test waits out the hour.

## If the lost part revoked the signer, or made the plan lapse

**No fix exists** with what is signed today. Take replicas that have revoked key K, and a notice by K in the archive.

1. The revocation was lost, and K's owner recovered the service from what was left.
2. K was stolen. The thief recovered a copy of the archive on machines of his own, and posted the notice.

The replicas and the archive hold the same bytes in both. Heeding it would let every retired key close the service. The same goes for a
plan of an earlier version: it was approved after the change was lost, or it was cancelled by that change and one operator ran it anyway.
The word of the plan's machines adds nothing, since whoever prepared them has their keys. Only a date in each approval could tell the two
apart, and an approval is a released format that banks verify.

A mirror that knows of the change prevents both: the plan takes its version, and it [turns the revoked key away](mirror-turned-the-key-away.md).
**Test:** `test_lost_replicas_stay_shut_although_the_lost_part_changed_the_directory`, which is expected to fail.
