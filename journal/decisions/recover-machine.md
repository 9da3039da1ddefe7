# The recover command as a state machine

## The problem

The command was async code with nine grace periods. Calls went on only while some future was polled, "enough" was written five times, and the model checked a rule for choosing the log that the product no longer called. A dry run waited for two connection attempts to each dark machine, 6 s. It read neither spares nor mirrors.

## The shape

`Machine` takes events and gives actions. It holds no instant: it starts named timers, and a separate detector turns signs of life into five states of health. That let the model drive it with no clock. Each phase is a function that is run again after every event, and returns the next phase, "wait", "begin again" or a refusal, so `?` reads like the old `await`.

One function waits for "enough". It begins again only if silence is to blame. After a fenced replica's restart it refuses and says to run it again, as before.

It is more code than what it replaced, not less: about 4,000 lines for 2,400. The search of other sources, the seating, the findings and their wording are new, and the phases themselves are about as long as before.

## How long to wait for a dark machine

Nothing tells a dark machine from a far one but time.

| option | why not, or why |
| --- | --- |
| until the connection attempt fails | 3 to 6 s, three times over |
| ask the survivors whom they hear | replicas on hold hear nobody |
| the first answer to a call, within a window | a machine that has just started answers nothing until it has read its log |
| **the TLS handshake, within 250 ms or three times the slowest** | two round trips, so it covers links of about 100 ms beside fast ones |

A wrong guess costs little: a dry run names the silent machines, a real run refuses or shrinks the service only once every attempt has failed, and a late fence is taken in before the mint. Mirrors first had a flat 250 ms outside the detector. A review showed that one 80 ms away would be passed over, so they are in it now.

On separate machines, with two of three sites dark and 10 million accounts, the two dry runs took 0.57 s, and the last bank paid 1.55 s after the first.

## Choosing among sources

Having one machine read every source is simple and slow: each open segment is tens of megabytes. Ranking in the command needs roots at arbitrary seqnos from every machine. So the command only guesses the best by term and size, and asks that machine whether it holds every other end. Any "no" goes to one machine that reads and ranks them all. Mirrors are read by that one machine alone, since a liar could otherwise give each replica different unsigned entries, and they would never agree.

The first version had every machine search the archive, on the guess that it would hide in the wait for the dark. It did, when a segment had just been sealed. With 30 to 45 MB of unsealed runs, one S3 server took 2 to 4 s to serve them all, four times over, and the disaster took 10 s. Now one machine reads each archive, the same one in each command.

The seqno that a dry run names can be stale a moment later, because a leader without a majority goes on appending. Naming the commit point instead would be stable, but lower than payments that were acknowledged and are kept. So it names the end, and accepts anything from the commit point on while some state is loaded.

## A record that outlives its disks

Seven disks record a successor, the command dies, and three are emptied. The link claims a quorum, which takes five signatures, and four were left.

| option | why not, or why |
| --- | --- |
| let verifiers take a bare majority | released clients would not |
| store each signature beside its record | they are lost with the same disks, and a thief could add to them |
| mint another successor, if the first provably never opened | a slow command may still hold five signatures on the first |
| **emptied replicas countersign what a running majority has signed** | no change to verifiers, and the value is decided by then |

Random seed 94 still failed after that, because its survivors had restarted before the first attempt, and so were not "running". Marking a replica that had made a checked record did not help: there the record had reached only some. What counts is that a disk has run since the reports that the record carries. If the lost machines' keys are gone too, nobody can countersign, and the certificate goes by hand.

That is not the whole fault. At 8923bac, seeds 52 and 198 fail the same check. In 198, of three replicas one loses its disk and one restarts while the record is being made. The rerun adopts the record, and all three decline to sign it. That is right: with one disk emptied and another perhaps rolled back, only the operator's `--disks-intact` rules out a rival, and no replica signs on an operator's word. The simulation now tries the plain command first, and excuses only the link of an identity that was then adopted under that flag.

Seed 52 was a fault. Five replicas record, two lose power, and the other three finish the recovery as a running majority, although its link needs four signatures. A verifier that took three would need to know that they had kept running, which is a new signed field. Instead the rerun refuses and names the replicas to start; `--disks-intact` goes on without them.

## What the model and the simulation found

- Once the restart model called the product's `choice::counted`, it lost an acknowledged payment at once. That rule had just learnt to prefer a voter's log to an outgoing leader's, and the voter's could have an earlier membership, on whose voters the fences were then confirmed.
- A replica decided for itself whether its disk needed searching. One that finished loading between the look and the search was in neither, and a clone's history in the archive won in 4 of 24 seeds. My first guess, an unsigned commit point, was wrong. The command now says what it has.
- One mistake was the model's own. Leaving out "fences are confirmed" by giving every node's first start made the second run refuse too, so no bug showed.

## One certificate for a plan

The design asked for fence and record to be noted beside the keys. They stay in the data directory, and only the choice is noted beside the key, when a machine takes its anchor. Safety rests on that note and on one more than a majority saying that the certificate opened. The record on the new replicas is what lets a rerun finish.

## A recovery's time

The opening block could carry the minter's clock, but one wrong clock would then set the ledger's time for good. The first leader's first block has the median already, so the reader looks there.
