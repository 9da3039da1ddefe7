# Limits in the banks' pages that no client can remove

A model reread each limit and warning in those pages, and looked for a fix. In each of these, two cases need different answers and give the client the same bytes.

| limit | the two cases | the choice |
| --- | --- | --- |
| A thief of a retired service key fools a client that reaches no true node | the key was retired, or was not. The client has had nothing since, and the thief signs all that the service could | believe it. Only expiry tells them apart, and then a wrong clock or a late renewal stops every bank |
| Retired operators lead away a client that slept through their removal | they were removed, or were not. The client holds the same policy | the same. `--follow lossless` trusts no operator's approval |
| An approved recovery of living replicas leads away a bank that is cut off from them | they live, or are dead. Both are silent | follow, as the operators' `banks_follow = "approved"` asks. It is not the default |
| A revoked mirror is believed for up to a minute on a connection that was open | its key was revoked since its last proof, or was not | a proof for each read would send every read to the replicas |
| After a loss, a number that a program chose, or that 0.3.0 printed, may be another payment's | the equal payment under that number is this one, sent again, or a new one | report it. The numbers that `pay` prints now [say which](../bugs/mistyped-numbers.md) |
| A file that 0.3.0 sent on a named channel is unknown after five days without that flag | an old request with those rows was this file, or a gateway's standing order | [pay](../bugs/old-runs-not-looked-for.md), as 0.3.0 did |
| A file that was sorted or corrected pays again after five days | it is last week's, or this week's standing orders in another order | pay. Refusing for ever would have every recurring row need `--again`, which checks nothing |
| A chosen number pays again on another `--channel` | the name is mistyped, or this is that channel's next payment | pay. It is how a program makes one |
| One number in 97 with several wrong digits is taken | it is mistyped, or it is that lane's, which a loss took | send. Sixteen digits name the lane and the sequence, and leave two for a check |
| A file that is cut at a line end is paid | it was cut, or has fewer rows | [pay](../bugs/formulas-and-cut-files.md). No row is changed, and none is paid twice |
| A bank's acknowledgement lets all its readers by seqno pass the loss | a reader has gone back, or has not | [the same request](../bugs/readers-by-seqno.md). A cursor is still refused |

[Ids](paying-by-id.md) have since ended the five rows on numbers and old files, and a revoked mirror is believed for a second. The manual states the others among its limits.

## A file after five days, tried

A build that compared a file's rows with all of history refused the sorted copy, the file that 0.3.0 sent on a named channel, and that of 0.1.0. It also refused
the next week's standing orders in `test_a_week_later_only_the_same_file_is_refused`. That test and the sorted case of `test_a_file_that_comes_back_a_week_later` both
have 0.3.0 pay two rows, and give them in the other order a week later. One needs them paid, as 0.3.0 promised, and the other refused, so no rule passes both. It was undone.

## An index that is never said to be complete

Under a disk budget `index_complete` can stay false, which was suspected of holding up a file. It does not. A replica looks at the old part of its index only once a
reader has missed it, and searches use every file that verifies. With 560,000 payments under a budget of 1 MB, a new file took 0.5 s after a restart, 2.1 s with the
index deleted, and 3.9 s after an upgrade from 0.3.0, on a busy machine. Each next one took under half a second, and an old row was found every time.
