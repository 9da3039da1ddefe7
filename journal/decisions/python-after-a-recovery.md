# Where a Python bank lost time after a recovery

## The problem

After an unattended recovery, Python banks paid again by 2.35 s, and Rust banks by 1.72. The goal is 2 s.

## The trace

Every handshake and request of the Python banks was logged in one run of `kedge bench regions every-replica --round-trip 30`.
Processor time was not the cause: a handshake takes 5 ms of it, and a request 1.

| found | cost | now |
| --- | --- | --- |
| A client that knew of a successor still waited for its given nodes to fall silent. | 0.26 s for an idle worker | It tries the successor's replicas at once. |
| Each of 16 threads needs a proof of its checkpoint, and all asked the first replica that had passed. That gives a bank two turns, and each lasts through a round of confirmation. | up to 0.6 s for one proof | Threads choose at random among the replicas that have given one. |
| A check that another has overtaken starts again. | three round trips, mostly beside the payment | unchanged, since it guards what is believed |

## What both changes gain

`kedge bench regions two-regions --round-trip 30 --accounts 10000 --seconds 3 --rate 10000`, in turn, on 32 cores with a load average of 30 to 50. They were not timed apart.

| seconds | before | after |
| --- | --- | --- |
| the last replica opens | 1.42, 1.71, 1.37 | 1.38, 1.58, 1.38 |
| the last Rust bank pays | 1.64, 2.07, 1.54 | 1.59, 1.93, 1.57 |
| the last Python bank pays | 1.99, 2.63, 1.75 | 1.71, 2.07, 1.78 |
| all in flight are answered | 1.91, 3.57, 1.70 | 2.01, 2.33, 2.42 |
| an idle Python worker's next payment | 0.52, 0.62, 0.54 | 0.43, 0.47, 0.45 |
| a new one's | 0.52, 0.65, 0.54 | 0.35, 0.40, 0.37 |

Two runs of the new client at 30,000 a second met a load average of up to 120. Python took 2.9 and 3.8 s, and Rust 4.9 and 3.5.

## What remains

- Run the full rate on a quiet host.
- A replica could confirm a read before it takes the caller's turn (`ask`, in the API's `reads.rs`). All of a bank's proofs would then share one round.
