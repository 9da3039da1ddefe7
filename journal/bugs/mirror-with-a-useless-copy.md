# A mirror said that all was well, with a copy that no recovery could use

A review of 0.4.0 showed three ways, each on separate processes: the mirror followed a recovery after the replicas had restarted,
a piece of its snapshot rotted, or its disk was emptied as it ran. Each time it said `open` with no alarm, and with the
replicas lost the recovery found no ledger. The cause is one: the mirror went by what it remembered writing, and never looked.

## What it does now

It reads back its base and the log since, and mends them. With no base it fetches one. The alarm for a missing base no longer
makes an exception for an archive, since the promise is that the mirror alone will do.

| option | why not |
| --- | --- |
| A replica loads its snapshot whenever a feed begins | That raises its floor, so it turns away mirrors that it would have fed from its disk. A mirror that passed the cut while it caught up has no state there, and could not use the announcement |
| Check reused pieces at each save | A quiet ledger saves nothing, and the log rots too |
| Stop, as a replica does, when the open file is gone | The manual lets a mirror be emptied at any time |
| Begin a new round as soon as the log is spoiled | A round cuts the file at the damage. With no replica left, that file may be the last copy |

The pace, 8 MiB in 2 s for each of the two, was chosen and not measured. By arithmetic it covers the 550 MB of 10 million
accounts in 131 s, and rot goes unnoticed for up to that long. The log before the base, and the older base, are not read back.

## `kedge lost` passed mirrors that nothing had compared

- **A full disk** took no note of the doubt. Now the note `compared` must be there for a pass, and a doubt removes it, which
  takes no room. A disk that refuses even that looks like one whose node has not run since, and the mirror raises an alarm.
- **A parent's feed** counted as a comparison, though the parent may hold the same lost history. Now only a replica's commit
  point does, asked for after the books have all of the log.
- **With `--after`** it said that the operators had accepted the loss, whatever the number. Now that takes a recovery's link.

## A snapshot with no manifest

Replicas of 0.3.0 gave none, and no longer serve beside this release. An upgraded mirror saves its snapshot again, with the
manifest. What is left is the time between fetching a snapshot and saving it, with an alarm after 15 s.
