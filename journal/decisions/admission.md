# Each bank keeps its share

## The problem

After a recovery every bank resends and polls at once, and one may do so at 100 times its share. The node must stay within bounded memory, refuse quickly, and keep the other banks' p99 within twice its quiet figure. The same node must let 14 banks fill it to a million payments a second.

## Memory and connections

| option | why not |
| --- | --- |
| one global limit | the flooding bank takes all of it |
| a fixed limit for each bank | must hold a 16 MiB request, so the total grows with the number of banks |
| **a caller may hold no more than is free** | chosen: one rule, no list of banks, nothing to tune |

The last is the dynamic threshold of shared-memory switches. One bank alone gets half, `n` greedy ones `1/(n+1)` each, and that much always stays free. The same type divides connections, where all unlisted keys count as one caller because keys cost nothing to make. A reply holds its room until it has been sent, so a caller who does not read fills only its own share.

## Latency

A bound on memory does not protect latency. A bank that keeps 128 MiB in flight puts hundreds of milliseconds of work in the same blocks and the same syncs as everyone else. Fair queueing in front of the executor was considered and not built: the queue is seldom where the wait is, since a small payment also waits for the large block before it to be replicated and synced. Only less traffic helps, so the leader paces.

- It is done on the leader, not in the API. A bank that spreads its flood over the followers would otherwise look alone on each.
- The allowed rate follows the other banks' combined rate, with a floor of the whole design load. A fixed rate would cap the peak, and a purely relative one would let a trickle starve a busy bank.
- A request waits before it is refused. A closed-loop sender then slows down by itself, with no storm of retries.

The first factor was twice the others' rate. On 200 accounts at 30,000 a second the flooding bank then got 60,479 a second of the 214,286 that it tried, which tripled the load, and the others' p99 went from 17.8 to 41.7 ms. At 1.25 it still rose threefold. The cause was the allowance for bursts: half a second at the allowed rate let about 17,000 payments through in one instant. With 150 ms, and each bank's connection on a thread of its own, a trial went from 6.8 to 9.4 ms.

A shorter allowance first held back 14 equal banks that started together, since the first of them was charged at the floor rate before the others had been seen. A bank's lead is therefore counted in payments, which drain at whatever rate is allowed by then.

The cost: while any other bank pays at all, a bulk sender with no equal gets 30,000 a second rather than all that the disks allow.

Reads of history are limited by turns instead of by rate, because what they take is threads and disks.

## Revocation

Looking the key up for each request is not enough, because a follower's directory lags. A read therefore checks the key again after its commit point is confirmed, and a write carries its key to the leader, which checks it against its own directory.

## Wrong guesses

- A URL library in the client rewrote the path of an account named `..`, even when percent-encoded. The client uses hyper directly.
- A 403 after a 504 looks like a definite refusal, and is not: the first attempt may have paid before the key was revoked. The client reports the outcome as unknown.

## Callers who never read, and sockets that never speak

Shares were taken in the handlers, so they missed whatever came before or after one: 8,000 requests with a window of 0 held
9 MB a connection for a caller with no certificate. Now the connection takes a request's room on arrival, and the reply's
bytes own it until they have left.

- hyper's HTTP/2 server cannot refuse a stream except by a reply, which itself waits for the window. So the node uses `h2`
  directly, which also gave `100 Continue`.
- `h2` decodes all that it can read before it hands over one request, and HPACK lets one byte name a header. Reading is
  therefore paced, 16 KiB at a time.
- The first test run tripped an assertion in `h2`, which loses count of a stream that is let go while its reply waits. Such a
  stream is now kept until the reply has gone.
- The bound on handshakes was 4,096 whatever the limit on descriptors. Every bound now follows from that limit, and a
  newcomer waits until the socket that it displaced has closed. With a limit of 64 and 400 idle sockets against each of three
  replicas, none held more than 54 descriptors, and payments and a recovery went through.
