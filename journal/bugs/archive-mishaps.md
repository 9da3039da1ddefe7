# What an archive's upkeep took on trust

Each fault below was reproduced on release 0.2.0 before it was mended.

## An index from a lost branch

Its codes covered the identity that wrote those seqnos. A rollback keeps the identity, so a sound index of other
payments passed, and a past balance came out wrong.

| option | verdict |
| --- | --- |
| One note with the tree up to which the files are good | An old note beside newer files passes, and any accepted loss throws away the whole index. |
| Parents hold their children's Merkle hashes, up to the frontier | No reads of the ledger, but a half-made index cannot be checked. |
| **Each code covers the ledger's root where its node ends** | Chosen. It costs a summary and a segment's index for each file, once in a process. Nodes end at round seqnos, so their descents share nearly every step. |

## Older copies, and false alarms: one cause

The note `verified` was saved once a second, and drops did not wait for it. After a restart it knew neither the newest
uploads, so an older archive passed, nor the last drops, which the scrub then "repaired" (5 of 7 healthy replicas in
the first try). I had expected a race between the scrub and the drops; 60 rounds of load with no restart raised nothing.
A drop is now noted first, and only up to the newest upload in that same note.

## Who may begin an archive

"A majority has never seen one" counted emptied disks, which have seen nothing. Such a disk now notes that it cannot
tell, for that place and for good, and abstains. It must not veto: a replica that starts late would stop a new service
from ever marking its archive. And those who find too few witnesses must wait rather than refuse, since a refusal reads
as an abstention and all would then wait for each other.

## Clones

The side that is behind sees the other's entries on top of `unsealed/`, but so does any lagging follower. Roots settle it
where the histories overlap; beyond that it takes a confirmed read after the sighting. The side that is ahead sees
nothing, hence the note in the archive. Stopping uploads was rejected: neither side knows that it is the copy, and the real
one would lose its archive.

## Missing files

A start sampled 256 MiB, and the archive was scrubbed daily. Probing the oldest segment fails once it has been uploaded
again, and random probes find a small gap late. A listing is one request for 1,000 segments, so both places are now
listed: the disk at each start, the archive every 10 ms for each segment. That is a cost in proportion to the ledger, but
off the way to serving and to uploads.

## Clocks a year ahead

| option | verdict |
| --- | --- |
| Refuse or slew a large leap | A service that was stopped for a month leaps too, and would then date payments wrongly in silence. |
| Let time go back | Ends the search by time, and a promise to banks. |
| **Alarm, and refuse a time that falls inside the leap** | Chosen. The same refusal serves payments from before times were recorded. Released clients show a refusal, and would ignore a warning. |
