# Full replay near the disk's speed

## The problem

Full replay is the fallback that trusts nothing derived, and it should take at most 1.5 times a plain
read. The first version hashed segments on reader threads, looked accounts up in parallel, and settled
payments on one thread. On 40 GB it took 30 to 35 s, where a plain read took 8 to 9.

## Steps

| commit | change | result |
| --- | --- | --- |
| `baf3181` | as above | 40 GB: 29.8, 30.2, 35.0 s; 2.47 GB of memory |
| `f6217c0` | The serial loop compared each payee's bank with bytes in the leaf, which had long left the cache. That moved next to the lookups, and blocks are streamed into cache before they are parsed. | 12 GB on 4 cores: 19.1 s to 14.1 s, one run each. 40 GB: 17.1 to 20.3 s, on another 32-core machine than the first and last rows |
| `32d30e3` | Open a segment's accounts ahead in bulk, and settle on every core | 20 GB: 10.3 s. No gain yet: see below |
| `710d9a1` | Hash in a pool of its own, run the executor inside the shared pool, and cap that at 16 threads | 40 GB: 12.4, 12.6, 13.2 s; 1.78 GB |

That is 1.47 to 1.55 times the plain read, so two runs of three miss the target, narrowly.

## Settling in parallel

Payments must be executed in order, but a replay only has to check them. The recorded outcomes fix every
balance, so each account can be followed alone; if all accounts bear out all claims, then by induction
the claims are what executing gives. The price is a second path through the rules. Both call the same
two functions for a debit and a credit, and a seeded test gives both thousands of falsified segments
and requires the same verdict and state. A segment that fails now spoils the executor instead of being
undone, which costs a restore nothing, since it stops there.

The option not built was to look up one segment while settling the one before. It keeps one path, but
settling alone was about 35 ns a payment and opening accounts 220 ns each on a quiet 4-core machine:
7 s of serial work in a budget of 12.

## Wrong guesses

- That removing the serial part would be enough. It left the calling thread with 1.4 s of work in 10, and
  the time did not move, with 14 of 32 cores busy and a warm cache no faster. Executing had become
  several short parallel steps in the pool that also hashed ahead. The likely cause is that a thread
  waiting for the end of a step stole a later segment's hashing. The three changes in `710d9a1` went in
  together, so their shares are not known.
- That a larger window would help on a local disk. On 20 GB, 200, 500 and 1,000 MiB gave 11.2, 11.6 and 10.7 s,
  and 1.9, 2.2 and 2.8 GB of memory.
- That more threads are harmless. Sixteen were no slower than 32, with 30% less processor time and 340 MB less
  memory, because each thread's heap sits on huge pages.

## On S3 the window does matter

Each file comes from one of twelve gateways, and seven replicas want the same files at the same time.
With 400 MiB in flight, the replicas' own estimate for 200 GB was about 830 s after half a minute; with
1,500 MiB it was about 500 s. So a shelf says whether it is spread over many servers, and gets 2 GiB if
so. Whole runs then took 546 s, 574 s, and over 593 s for one that was stopped at 87%.

That misses ten minutes in the worst run. The limit is that every replica reads everything: 1.4 TB from
twelve small machines. Not tried: letting only the five replicas that a recovery needs replay, or having
replicas relay segments to each other.
