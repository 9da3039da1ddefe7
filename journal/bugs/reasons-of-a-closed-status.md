# A closed replica gave reasons that were not true

**Found by** a model, which read each reason in `replica/clearing.rs`, closed real services in those ways, and tried each step that was named.

| it said | when | it now says |
| --- | --- | --- |
| "the service takes no payments" | it had restarted behind a cut from the leader and two more, while the service paid | only what the replicas that answer can do, and names the links |
| "run a recovery, which loses nothing" | three were down and a fourth had crashed. The recovery refuses with `too_few_ledgers` | that only if enough disks answer to prove it |
| "catching up with the leader", for good | all had restarted with too few sites | what the leader says of the sites, which it asks every two seconds |
| "or lower the number" of sites | the leader had no majority, so that could not commit | that only beside a majority |
| "waiting for a leader to vouch for it", for good | it was cut off from the leader alone | which replicas do not answer |

A model also saw that each call of a node that lacked a witness made a block, which could not be released: about fifteen a second,
and 9 MB of the leader's memory in 75 s. A leader that is short of sites now looks for the witness first.

**Tests.** `field/availability/test_restarts.py`.
