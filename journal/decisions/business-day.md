# The business day

**Problem.** A settlement manager could not close a day. Positions took a call for each account, and who paid whom took 14 minutes of downloading for each hour of payments. A cut-off by freezing accounts burnt 2,048 ids.

**Chosen.** The day's totals are state, and its closing is derived inside the executor, as the first leaves of the first block that is dated past the end. [The formats](../../docs/formats/days.md) have the bytes.
Leaders, followers, keepers, replays and audits call the same function, so no role needs a rule of its own. The node only has to make a block when it is idle.

The first design was on paper. Building it changed most of it:

| question | chosen | the paper design, and why it went |
| --- | --- | --- |
| Where is a closing? | At the start of a block, before its payments | In a block of its own. Every maker of blocks (the leader, `synth`, a dozen test fixtures) would have had to ask first, and payments would wait a block |
| Which day do its leaves belong to? | The next. So every transaction of a day is dated before its end, and `last` is known before any leaf is written | The day that they close |
| How does the first day begin? | Silently, with the first block in format 5 | With a closing of date 0, which would have moved every new ledger's seqnos |
| A closing of 1,024 banks that all pay each other: up to 170 MB | The leaves queue in the state, and begin the next blocks | One block, which no follower could take. The ledger would have stopped for good |
| Finding a closing | A list in the state, paged as the lineage is: about 20 bytes a day | Not settled. A search by time fails once a day is closed early. Pointers between closings take ten reads of the archive, any of which may fail |
| Pieces | One for all totals, whole in each delta | One for each bank. With 14 banks nearly all change in every segment |
| A new rule | Holds for today, so that an end is a function of the date and the directory | From the next date. An operator who sets 18:00 at noon expects today's |
| Closing early | Any number of times, with approvals | Only one date ahead of the calendar. A trial could not run two days |
| Tallies | Sums since the last closing. Openings are the balances less those | Openings from the last closing's leaves, which fails across the upgrade |

**The hot path.** A payment between banks adds to one number in its block's hash map, and the block adds that map to the state. The state's totals are shared until written, so undoing a block and the shadow's copy are a pointer each.

**Zones.** `jiff` evaluates the POSIX rule. The program's own copy of the zone tables only turns a name into a rule. It refuses a zone such as Morocco's, whose clocks follow no yearly rule, and `UTC+2`, which POSIX reads as two hours behind.

**Limits.**

- A closing reads every open hold, to add up `held`.
- A tally that begins or ends inside a closing of several blocks gives a wrong guess, and the replay is then made in order.
- An accepted loss can take a closing with it. That date then closes again, with the figures of the history that was kept.
- A leap of the ledger's time moves the date with it, for good. No date then ends by itself until the clocks have caught up.
