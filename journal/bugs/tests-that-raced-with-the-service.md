# Tests that raced with the service

Found by a model that read and repeated the field tests, on a machine with five to ten times more work than cores.

## A mirror that starts from a lost snapshot

`test_the_files_after_the_one_that_forked_are_kept_too` failed 4 times in 10 with "the mirror lags". It started the mirror
as soon as the rolled-back replica listened. If that was not open yet, nobody introduced the mirror, so it resumed from its
own snapshot at seqno 1,059, of the lost history, while the ledger ended at 309. It refused reads for all of the 90 s.

That is a fault of the product, and no fix was tried. It is a known issue, which
`test_a_mirror_that_starts_from_a_lost_snapshot_comes_back` shows every time. The first test is about a fork that the feed
reveals, so it now waits until the replica is open.

## Races that were seen in the code

None of these was seen to fail here.

| race | mend |
| --- | --- |
| A node's threads write on after SIGSTOP is sent, while its image is copied. | The rig waits until all have stopped. |
| A cut's evidence takes a seqno after the last payment. | `await_evidence` |
| A live archive loses a file while it is copied. | `copy_live_archive` |
| A status has no snapshot at first, and `None` was compared with a number. | `Service.snapshot_seqno` |
| A mirror trims only when it saves a snapshot, once a minute, which left 30 s of the limit. | The limit begins after that minute. |
| A replacement had 10 s, though no time is promised. | The rig's usual limit. |

## Checks that had been dropped

Five are back: that a recovery names what a gap hides; a removed replica that is one of four; a crafted run of 500,000
blanks; a new file beside an archive that never answers; and a copied operator's file with all three replicas running. The
last one raced, since a reopening outdates a plan, so it now waits for the reopening.

## A run that went round its trap

`test_a_rerun_of_again_that_is_overtaken_by_its_own_rest` failed once in a whole run under load, and 9 times in 23 with sixteen at once on four cores. The request that the proxy held
settled half a second later all the same, so the client had sent it to a node directly. The product's answers were right. The trap now pauses such a run, and the test passed 72 times in 72 there.
A test of a corrected file raced in the same way, and now kills its run as soon as the request is held.

## An audit that raced with a reader

Seed 74 of the standing faults failed with "the ledger ends before seqno 124". The audit had read 123 transactions, which were all that was known when it began, and a bank saw the next before the reply
was judged. Nothing was lost. The audit now requires all that was known before its read, and reads again if more has become known since, so its last check is the same as before.

## A payment behind a flood

`callers_who_never_take_their_replies_hold_bounded_memory` failed once in a whole run, when its payment got no answer in 20 s. The node ran on, under its cap, and the test passed four times in four afterwards.
Another test suite and a build shared the machine. Repeating the call was tried, and undone, since a second reader saw that it could hide a flood which starves a bank.

The likely cause was found later: a quarter of the flood asks for the API's description, which was made anew each time, on the threads that payments share. It is now made once.
Since then the whole test has taken 2.0 to 7.3 s in 120 runs, with six times more work than cores.

## Races in the Rust tests

The first two failed often while syncs took seconds. The others were found by reading.

| race | mend |
| --- | --- |
| A client that makes one attempt has 2 s, and its first check of a node syncs its files. | `Stage::connected` |
| A bank that found its leader slow paid, or lost its key, at the node that was to lead next. | That node stalls until it leads, and revokes nothing. |
| A node answers for a moment after SIGSTOP is sent. | `Node::signal` waits for every thread. |
| A backup, or a count of disks, took in a replica that a majority had left behind. | `Site::until_all_hold` |
| A mirror or spare was killed when it had applied a payment, but not yet stored it. | `Cluster::until_holds` |
| A crash came before the empty block that signs the last commit point, so a greater loss was offered than the test accepts. | `Cluster::settle_signed` |

## A replica that ended with a superseded command

`recoveries_that_start_at_once_leave_one_service` failed once in seven runs with delayed syncs. That was the product's fault. One `kedge cluster recover` started the replicas on hold, and was
superseded. A replica that no fence had reached yet ended with it, and the rival opened without that one. A command that succeeds now starts any replica that it did not reach and that has ended.
One that both commands miss, and whose holder outlasts the winner, still needs `kedge cluster up`.

## Races that slow renames and pauses between steps showed

A model ran the field tests with some nodes' renames held up, or with a pause of up to 2.5 s before kills and starts. Each of these failed in its one such run.

| race | mend |
| --- | --- |
| A replica that was current had yet to seal its last segments, so it lacked them as it reopened. | Both tests that delete a replica's segments wait for its seals. |
| Spares that waited heard of a revocation within a second, and then refused the old key's recovery. | They are down until the replicas are lost. |
| A replica was killed in the middle of a seal, and [the drill then refused its archive](drill-misses-a-segment-in-a-run.md). | The test waits for the seal, and that crash has a test of its own. |
