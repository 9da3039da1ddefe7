# A recovery's searches, and the restore that a dry run begins

## The problem

On separate machines a disaster took up to 5.8 s from the first dry run, and 10 s onto empty machines. Four searches of the archive took
about a second each. We suspected that `runs::beyond_known` gave up on S3, and that the survivors' unsealed entries were read whole.

**That guess was wrong.** We logged every request, against SeaweedFS behind a proxy of 40 ms and 100 MB/s, with 47 MB unsealed and 11 s after
the loss. A search read 139 KB. It cost what it did for three other reasons:

- It made eight requests, each after the last: the marker, `reach`, three listings, the newest run's end, the last segment's summary and the marker
  again. With several gateways, a missing file and an empty listing each take a second round.
- Whichever machine reported first read the archive, so each command began on another, with no connections and nothing verified.
- It compared the open segment with every copy that it held, and encoded and parsed it again for each mirror: 70 to 140 ms, and 600 for a merge.

This kernel has no `netem`, so only the archive was delayed, and the machine was loaded fourfold. The counts below are exact; the times are not.

## The search

| option | why not, or why |
| --- | --- |
| Keep the result while the listing is unchanged | The disk, the logs set aside and the mirrors are inputs too, and each would need its own test of "unchanged" |
| Keep what was read of segments and runs, whose names fix their bytes | A file that is mended, or damaged, between two commands would be judged by its old bytes |
| Skip an archive that seems to be behind the disks | Only its roots tell a clone's history from ours |
| Make an earlier search's history a source | A clone's files would outlive their removal |
| **Remember the questions, and ask them all at once** | No answer outlives its search, so no safety argument changes, and the search's own code is as it was |

| | before | now |
| --- | --- | --- |
| round trips of the first search, and of each later one | 8; 8 | 3; 1 |
| in a whole recovery with two dry runs | 32 | 6 |
| a merge with three mirrors, the first time | each mirror's whole segment | the best one's, and the others' last 128 KB |
| the same again | 594 to 729 ms | 207 ms |

A bucket's marker is now read once, beside the listings. The second read guards against a mount that goes away, and folders still get it.

The other mirrors wait two seconds at most for the best one. Without that limit, a liar that claims most and drips its bytes would use up the
20 s that all share, and the honest ones would pass for read.

The reader is the one that read before. Waiting 30 ms for its report was not enough: on empty machines it is the busiest, reported last,
and another read 55 MB again. So those that fetched from it name it.

## Empty machines

The state at the start of the open segment does not depend on where the history ends. So a machine that a dry run sets fetching begins its restore
once it has the evidence of the last cut, usually in the first 8 MB. The recovery takes that state if the heads are equal, and executes the rest. A dry
run must not begin hours of reading, so this gives up where a full replay would begin.

Acknowledged payments that no mirror had are still lost when every replica and spare goes at once: 10, 20 and 60 in three runs at 15,000 a second. In the one
that we compared, the history found ended where the best mirror did. A mirror is fed only after the commit, which is when the bank is told. Dropping the feed's 4 ms of
gathering would save a small part of the 59 ms once lost on separate machines, and cost each mirror a signature for every block. We left it.

## One dry run

`--accept-loss` saves the second dry run's 250 ms wait for dark machines. It also cannot be refused because the ledger grew in between, as happens while
machines are still failing. Letting `--accept-loss-after` take any lower seqno would do that too, but a mistyped number would then attest to anything.
The flag needs `--plan`, so that people read the seqno before it counts, and it refuses as before wherever the refusal has a choice to offer.

A machine that had answered and then went dark was waited for 15 s, where a second run would pass over it in 250 ms. The command now begins again, twice at most.

## Files that land in mid-recovery

On separate machines, a command 10 s after the loss now took 1.4 to 1.7 s, and one 1.5 s after it 4.1 and 7.3 s. Survivors were still uploading. A run
that began before the end of what the reader knew was read whole, and so was a newly sealed segment that the reader's own log went on from: 45 to 111 MB.
A run is now read from the last known block, and the known log's head stands for such a segment. Each survivor also uploaded the open segment from its
start, for a few entries more than the last. It now begins where the other's upload ended.

## A race that the new timing showed

In the simulation, a command was killed just after it had handed its successor over. The rerun's fence was accepted, since that successor had not
served, and landed just after its election. The mint then found the approvals used, and the service stayed closed until a new plan.

Letting the mint go on would weaken the rule that an approval serves once. Refusing the fence a second time, once the engine has stopped, would leave some
replicas fenced and others not. So such a rerun waits a second before its fence, in which an opening that is under way ends. A successor that opens
at that very moment for another reason, such as a restart, can still meet the race. It costs a new plan, and loses nothing.

## Not done

An import searched every machine's files for nothing, and no longer does. The mint is about ten syncs and a few round trips. Writing the sealed
copy's footer beside them might save 40 ms. A mirror that is many segments ahead of the archive costs two requests for each, one after another.
