# Files that paid twice, or left rows unpaid

Found by three models, testing the clients, an operator's day and the known limits of 0.3.0.

| it showed as | cause |
| --- | --- |
| a rerun with the printed `--sequence` paid 8,192 rows again | each request printed its own number, and the flag meant the first |
| a resumed file paid a rest that had been paid meanwhile | resuming skipped the search |
| a second desk's `--channel` paid a file again | rows on another channel counted only if they were most of the file |
| a busy payer's repeated rows were paid | only 256 rows were looked up |
| a fast clock, or other line ends, paid a file again | the bank's clock set the five days; references were compared by bytes |
| a run of `--again` could not be finished | the advised flag conflicted with it |
| a resumed file lost its rejected rows, or skipped a corrected one | only the channel's last request was known |
| a file and its sorted copy, in flight together, were both paid | the search and the sending were two steps |
| "nothing was applied" after 8,192 rows; "send it again" at a halt | the client's words for one call were given for the command |

Each path had a rule of its own. There is now one, `pay/plan.rs`, a pure function of the file, its flags and what the ledger
lists. All files share a channel, and a request takes the number after the last that the search covered. So the service
itself refuses a request whose search is stale, and the command reads on and plans again.

| tried on paper | why not |
| --- | --- |
| keep a channel for each file, and have the leader judge a condition | a new field on every payment's path, which a 0.3.0 leader would ignore |
| honour `--channel` for files | the manual told each desk to use its own, so the race would stay for those who followed it |
| mark each file by a rejected payment on a channel named by its hash | noise in every bank's feed, and a channel for good for each file |
| know the same file for five days only | 0.3.0 knew it for ever. One reference is looked up in all history instead |
| count the five days from the bank's last payment | an idle bank's weekly file would always be refused |

No call gives the ledger's time. An empty page at a time gives a cursor, so the command bisects on that, starting from its own
clock: two calls on a ledger that is in use.

A small `--sequence` may be 0.3.0's, for the file's own channel. A run found there goes on there. If nothing has arrived, the
old number is used up by a rejected payment first, since 0.3.0's request may still be on its way.

**Cost.** A bank's files go one request at a time. A busy payer's search has no bound but the smaller of its five days and the
file's references, and it fails if that history cannot be read. A file with no references reads its payer's payments back to the
start of 2027. After 2,000,000 payments, on a machine under a load of 400, 10 references took 2.3 s, 1,000 took 12 s, and a row
with none 39 s. Files no longer use up channels.

**What is left.** Two runs of `--again` that begin together on two machines take the same numbers, and count as one. Using up a
number before each such run would mend that for short files, but put a rejected payment in the feed for every standing order. A desk that
still runs 0.3.0 does not take part in the shared channel. A gateway's equal payment that arrives after the search is not seen.

**Tests.** `field/paying/test_paying_once.py` has each case. `field/paying/test_paying_storm.py` mixes them by seed on real processes, and
`plan/tests.rs` interleaves runs against a model ledger.
