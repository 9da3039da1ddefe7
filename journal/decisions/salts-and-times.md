# A salt and a time in each leaf

## The problem

A receipt's path begins with the hash of the neighbouring leaf. In format 1 that leaf holds nothing
secret but its amount, so a bank that can guess the accounts finds the amount by trying each. The
test `a_search_over_a_receipts_path_…` does so, for a neighbour before and after, in the same block
and in another. Banks also want statements, and a receipt that says when.

Reading the leaf's fields again showed a second leak. The last payment of a request holds the
digest of the whole request, and its payee gets that leaf in a receipt. With two payments in a
request, the same search finds the other one's amount. No salt on the leaf helps, since the payee
sees it. Format 2 masks the digest with a pad from the block's secret.

## Stored or derived

Both were built. The commit "Store each leaf's salt and time in its block, to measure that" holds the
loser.

| | the block stores | hashing a leaf |
| --- | --- | --- |
| stored | 22 more bytes in each leaf | reads it in place |
| derived | one time and one secret, 38 bytes | copies it, and adds 16 bytes of BLAKE3's output stream |

`cargo run --release -p kedge-books --example speed 1000000 FORMAT`, skewed traffic in blocks of
200, on 4 cores. Nanoseconds of processor time a payment, in three alternating runs. **The machine
was busy** (load average about 100 on 32 cores), so the runs of one build differ by up to 30%.

| | format 1 | derived | stored |
| --- | --- | --- | --- |
| bytes of block | 110.9 | 111.1 | 133.1 |
| leader: execute, hash, sign | 525, 597, 616 | 572, 652, 694 | 705, 662, 708 |
| follower: execute, hash | 465, 542, 549 | 510, 586, 652 | 573, 609, 629 |
| hash the leaves alone | 115, 125, 131 | 161, 178, 198 | 166, 178, 173 |

Derived won. It is no slower as far as these runs can tell, and adds 0.2% to the ledger where stored
adds 20%. (Storing the salt alone would add 14% here, and 5% to a 300-byte payment.) It also gives
the secret that masks the request digest. At one payment a block it is the larger, 38 bytes against
22, beside a signature of about 170.

Its price is in the code: a stored *record* is no longer the *leaf*. `Block::records` and
`Block::leaves` return different types, and `Block::leaf_hashes` is the one place that hashes them.

## What each costs

Nanoseconds to hash one leaf, the best of 3,000 interleaved rounds of 256 leaves, which removes the
noise. A throwaway loop over `merkle::leaf_hash`.

| bytes in a record | format 1 | with the time | with the salt | both, derived | both, stored |
| --- | --- | --- | --- | --- | --- |
| 106 | 105 | 110 | 155 | 157 | 150 |
| 80 to 200 | 144 | 154 | 161 | 166 | 159 |
| 120 to 480 | 232 | 240 | 246 | 250 | 243 |

I expected deriving to be the cost. It is 2 ns, when 64 salts are drawn at once, and the copy about
5. The cost is SHA-256's 64-byte blocks, about 45 ns each: 22 bytes push one leaf in three into
another. The `speed` example's payments, all of about 106 bytes, happen to be the worst case, in
which every leaf crosses. That is why the time takes 6 bytes and the salt 16. On mixed lengths the
time costs 4 to 5 ns on top of the salt, and the salt 10 to 12 on top of the time; together they
are 2 to 4% of the 500 to 600 ns that a replica spends executing a payment.

## Where the trailer goes

My first layout put the time and the salt after the header, with a new bit in the kind. The released
Python verifier refuses a kind that it does not know, and ignores bytes after a body. So they go at
the end, and payments and accounts keep their kinds: every verifier that a bank has installed goes
on working. The service's own records carry the bit, because `trust` must find the end of an
evidence record or a link without knowing its layout. The released `kedge verify` refuses trailing
bytes, and no layout could have saved it.

## The border

The first salted leaf would have the last one or two unsalted leaves as a node in its path, and a
consistency proof would hand that node to any bank. Padding to a power of two is out of the question
in a ledger of billions. An upgrade instead fills the tree to a multiple of 64 with salted records,
so every unsalted node in a later proof covers at least 64 transactions. A bank that knows nearly
all of 64 has payments among them, whose own receipts already show it smaller nodes.

## Whose time

Times never decrease, so the leader's clock will not do: ten years ahead once is ten years ahead
for ten years.

| option | verdict |
| --- | --- |
| followers refuse a block whose time is far from theirs | Not built. A rule would read a clock, and a wrong clock would cost payments. |
| the leader polls the clocks | Not built. A new leader would wait for a round trip that it might not get. |
| each answer to an append carries the follower's clock | Chosen. A leader makes no block until a majority has answered its first entry, so the readings are there. |

The leader moves each reading on by its own monotonic clock, and takes the lower median. That alone
fails with two replicas of three, where it is the minimum: one clock ten years behind would stop the
ledger's time, and at genesis record 2017. Two additions cover that. A new leader whose medians
disagree waits up to a second for a further voter. And if the lower median lies further behind the
ledger's own time than the upper lies ahead of it, the upper is taken, by at most a day.

Still open: two of three replicas, one clock far behind, and a ledger idle for over a day or not yet
begun. The time then stands still, or starts early, until the third is back.

The genesis block has no clocks to compare and no time before it, so its time is null. Taking the
clock of the machine that runs `kedge init` would have let one clock decide.

All three stories in `clocks.rs` fail if the leader uses its own clock, and the one with a replica
down fails with the plain lower median.

On real processes, with `libfaketime` setting each of three replicas in turn ten years ahead and
behind, the leader included, all six payments recorded a time within 0.1 s of the true one.

## Where the secret comes from

Deriving it from the service key would need no randomness, but whoever later stole a retired key
could then work out every salt of its epoch. Leaders draw it at random. Only openings and synthetic
histories, which must be made without a running replica, derive it from the key.
