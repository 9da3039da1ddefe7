# Payment files that come twice

[Files that paid twice](../bugs/files-paid-twice.md) replaced the sampling and the channel for each file.

A file went on a channel named by the hash of its rows. Sorted, or with one row corrected, it had
another hash and paid everything again. On a named channel it was known only until the next request.

| option | outcome |
| --- | --- |
| hash the sorted rows | mends sorting alone. It also renames every file that was sent, and a long file resumed in another order would pay some rows twice |
| a journal of rows on the bank's machine | exact and cheap, but another desk does not have it, and it is wrong after a loss |
| a sketch (the four lowest row hashes) in the channel's name | one call at any age, but it cannot tell a settled row from a rejected one, so it would refuse the very file that `--rejected` writes. Named channels have no name to put it in |
| look for the rows in the ledger, by payer | chosen: it is the one record that every desk shares, and it knows the outcomes |

The search goes back five days, which spans a long weekend and leaves a weekly run of equal rows
alone. The unchanged file is still known for ever, by its channel.

One busy account has 500,000 payments in minutes, so the search stops there. At first it then paid. It went back in
four steps, but read each step oldest first, so after 510,000 payments a file that was corrected at once paid twice.

| for a busy payer | outcome |
| --- | --- |
| read the newest first | 500,000 are four minutes of one bank at full load |
| read on, or refuse | hours for each file, or `--again` as a habit, which also pays the unchanged file twice |
| look up every row by its reference | one call a row, for files of millions |
| look up 256 rows at even intervals | chosen: exact up to 256 rows, and a sorted or corrected file repeats nearly all. A row with no reference has its payer read to the end |

The search also asked for a time that a ledger just upgraded from format 1 cannot place, so every file was refused with a
400 for five days. It now starts at seqno 1 there.

A row that a gateway happened to pay does not refuse a file, but most of a file's rows do.

## Stray quotes

Two ditto marks make a well-formed file, so no stricter parser finds them. Refusing every cell with a
line break would refuse addresses. A swallowed row leaves all but one of its separators in the cell,
so that is the test.

The `csv` crate's line numbers skip empty lines and are one short after a CRLF. Lines are now counted
from its byte offsets.

A model, testing the clients, cut a file off inside `"1250"`, and it paid 12: the crate never fails on a quote, and only
cells with a line break were checked. Counting quotes misses `"1"0`. Each quoted cell is now compared with the text that it
came from. The test is `test_a_file_that_ends_inside_a_quote`, and a unit test cuts a file at every character.

The same model found that `--rejected` wrote CSV which `pay` refused or trimmed. The file is now read back before it is saved,
and is JSON if it differs. Keeping the spaces inside quotes was rejected: exports pad their cells. The test is
`test_rejected_rows_are_paid_as_they_were_saved`.
