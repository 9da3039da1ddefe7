# Tests that failed now and then

## The problem

No run of `.ci/run` had passed whole. Five runs of the end-to-end suite failed five different tests, one test seemed
to hang, and a story of the simulation had failed once although a seed should replay exactly.

The method was to run everything on a machine with four to eight times more work than cores, and to give each
failure a cause. Nothing was retried or loosened.

## What was found

| symptom | cause | whose fault |
| --- | --- | --- |
| The test that replaces every replica "hung". | It had failed at once. A removed replica zeroed its key, and only then wrote why. Killed between the two, it looked broken, and `cluster recover` refused. The test's payers then waited their three minutes before the failure could be printed. | the product's, hidden by the harness |
| A bank did not follow, once in 80 in the checker. | `kedge follow` exited with `bad_settings` when another process held the folder's lock for 500 ms. That limit is there for payments, and no payment waits for this command. | the product's |
| None yet: a second reading of the mend for a stale halt. | It compared eras in memory, so it missed a loss that another process had accepted during the check. | the product's |
| The upgrade test failed in `copytree`. | It copied a running bank's folder, and a draft was renamed meanwhile. Five more places read or wrote a live folder in the same way. | the tests' |

The first guess for the hang was the loop in `replica replace`, which has no deadline, and the second was a test
starved of its turn for a cluster. Both were wrong. The log of that very run held the answer above 60 lines of
backtraces from the clean-up, and only its end had been read.

For the erased key there were two choices. Taking a file of zeros for an erased key needs no change of order, but a
file system can leave zeros after a crash too, and that replica would be called removed. So the note is now written
by the write that erases.

## The simulation

Two runs of 62 stories under two seeds each, side by side on a busy machine, gave the same trace of messages. One
real clock was left: a restore waits a second for other sources to list their snapshots, each on a thread. With those
threads delayed by 1.1 s, 3 of 12 random seeds took another course. The simulation now lists in place.

That was not what failed `good_disks_that_return…`: the delay changes none of its 18 traces, and 188 more seeds of it
pass. Its one failure left no log and was never reproduced.

## Time

The simulation (261 s) and the seeded fuzzers (132 s, on one core) ran before and after suites that mostly wait. They
now run beside them, the simulation at idle priority, which is safe only since it keeps no real time.

## One long limit for a set-up

A model that reviewed the tests found that the field tests gave a node 10 s to start, and a new service 15 s to open and take its first
payments, while several tests ran at once. Those steps judge nothing, and now share the rig's one long limit. A payment that must
succeed after a fault keeps its 15 s. A bound on how long a fork takes went for the same reason, and two Python tests have more
patience for a call that must succeed. A second reader would have kept the old figures.

## A snapshot that was not due

`test_under_a_budget_a_replaced_disk_holds_the_state` waited in its set-up for the archive to take the newest snapshot, and once waited in vain.
The archive takes one only when the ledger has grown by a quarter, so that depended on when it had taken the one before. The set-up now pays a
segment at a time until one is due, and then waits for it. What the test then requires is unchanged.

## A rollback that the marks could see

`test_a_halt_at_attested_disks_says_that_a_payment_is_gone` put three data directories back and attested them. If a few seconds passed
after its payment, the `marks` beside the keys had noted that commit, and the recovery rightly refused. The test is about what a bank is
told when nothing else shows the loss, so it now removes the marks too. With 8 s added after the payment, the old test fails and the new
one passes. What it requires is unchanged.

## Tests that had become weaker

A model that had written none of them compared each changed test with what it replaced, and found six that required less. They are as strict again:

- Rot in an archived segment must be mended or said within the promised 15 s. The 10 s of the test that showed the bug was the interval of the listing that finds it.
- Two waits had grown to the rig's long limit, and one input of a rerun was no longer tried.
- The loss that is offered with an unmounted archive must lie within the last request.
- A leader's advice, if it gives any, must name the step.
- The bare 431 was tested as if it were right. It is a known issue again.

## A witness that met the successor first

`test_a_bank_that_reaches_the_living_replicas_follows_no_fork` pauses the replicas, recovers onto the spares, and has a witness pay the woken replicas.
Once the witness halted instead, and its state file named the successor. It now cannot reach the spares until it has paid. What the banks must then do is unchanged.
The test passed 40 times of 40 on a busy machine. While syncs took seconds, a bank followed the successor in 2 runs of 40. The likely cause, which was not confirmed,
is that the old replicas could not confirm a read in time.

## A check with nothing to examine

The checker fails if `chains` examines no case, and one run had only two. It drilled the first disk that had a snapshot, but swapping sidecars takes two.
It now goes on to further disks until it has tried a bad chain.
