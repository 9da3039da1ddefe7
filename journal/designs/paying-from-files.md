# Paying from files, case by case

What `kedge pay` does in each rare case.

## A payment's id

Every payment that `pay` sends has an *id*: a name of 1 to 64 bytes that your bank uses only once. However often an id is sent, and from however many machines, it is paid once. Give your own with `--id`, such as an invoice's number or a UETR. Otherwise `pay` makes one, and prints it before it sends.

```sh
kedge pay --dir D --as bank01 --id invoice-8 --from A --to B --amount 900 --currency EUR
kedge payment --dir D --as bank01 invoice-8            # what became of it
kedge payment --dir D --as bank01 invoice-9 --cancel   # make sure that it is never paid
```

If the outcome is unknown, or the command is killed, run it again with the same `--id`. It sends the payment, or reports its first result, marked as sent `before` (in JSON, `repeated`). Paste the id: with another, or none, an equal payment is another payment.

| if | then |
| --- | --- |
| the id was used with other values | the payment is `refused` with `id_conflict`. If its accounts, amount, currency or reference differ, it stays refused even if [a loss](../../docs/bank/reconciling.md#what-to-do) takes the first |
| the payment was rejected | its id is used up, so try again under a new one |
| `payment` says `not_found` | the payment may still be on its way. Send it again, or cancel it |
| a rejected payment was [retried](#rejected-rows) | `payment` shows its last try, and `--cancel` stops the next |
| `payment` cannot note a rejection or a cancellation beside its state | it fails, and does not show it. Mend the folder, or give `--state` |
| `--cancel` finds the payment settled or held | it shows the payment, and exits 1 |

## Files

`pay`, `open-accounts` and `change-accounts` also take `--file`, of up to 256 MiB: CSV in UTF-8 or Excel's Unicode Text, or a JSON array. Every row is checked before any is sent, and a refusal names its line. So `pay` needs about 600 MB of memory for a million short rows.

| in a CSV file | rule |
| --- | --- |
| the header | has the API's field names in any order and case: `id,from,to,amount,currency,reference`, or `id,bank,currency,credit_limit`, or `id,credit_limit,frozen` |
| lines above the header | up to 20 are skipped as a title, unless one fills as many cells as a row needs |
| the separator | a comma, semicolon, tab or bar: whichever the header has |
| a quote that is never closed, or text after a closing one | is refused. |
| a last line with no line end | is refused, since it may have been cut off, unless it stops in a payment's `currency`, in the `reference` of a row with an `id`, after a value of `frozen`, or in the closing quote of a number. A file that was cut at a line end is a whole one of fewer rows |
| a quoted cell with line breaks | is refused if it seems to hold other rows, as between two ditto marks |
| spaces around a cell; empty rows and columns | are dropped. To keep such spaces in a reference, use JSON |
| an amount | decimal digits, in minor units. `12.50`, `1,000`, `1e3` and `0x10` are refused |
| an empty cell | takes the field's default, or leaves an account as it is |

### A file pays once

**Give each row an id.** Then the file needs no flag, and you can run it as often as you like, whole or in parts.

```
id,from,to,amount,currency,reference
2027-03-ann,A,B,250000,EUR,wages
```

`pay` sends up to 8,192 rows in a request, and lists each row's result with its time, id and line.

A row with no id gets one from three things: its values, how many equal rows come before it, and the *batch name* that you give with `--batch`, if any. Sorting the file, or saving it another way, leaves those ids as they are. But next month's equal wages would get them too. So if any such id is used, `pay` pays nothing, lists those rows with their results and dates, and exits 1 with `already_sent`. You then decide:

| the listed rows are | run it again with | which pays |
| --- | --- | --- |
| the same payments, as after a run that was cut short | `--resume`, and the same `--batch` | the other rows |
| earlier payments, and all of this file is due | a new name, such as `--batch wages-2027-04` | every row |

After a failure, add `--resume` only if the message says so, or the rows have been listed and are yours.

`pay` also exits with `already_sent`, having sent the rest, if a row arrived from elsewhere while it ran.

The column `sent` says who sent each row first.

| `sent` | in JSON | meaning |
| --- | --- | --- |
| `now` | neither field | this run |
| `before` | `"repeated": true` | another run, at this desk or elsewhere |
| `unknown` | `"sent": "unknown"` | An answer was lost, and the request was sent again. The row came from this run, unless another desk sent it at the same moment. This does not fail the command. |

**A changed row, batch name or id is a new payment.** So keep a batch's name, and correct a rejected row only in the file described next.

### Rejected rows

```sh
kedge pay --dir D --as bank01 --file march.csv --rejected again.csv
kedge pay --dir D --as bank01 --file again.csv    # once you have corrected it, or the funds are there
```

Running a file again retries no rejected row. `--rejected` saves each under its next id: `X` becomes `X~retry1`, and that becomes `X~retry2`. Keep those ids, and end none of your own that way. Every machine derives the same ones, so two copies of the saved file pay once, and a rerun of the first file reports each row's last try. A name of over 64 bytes is listed in the ledger as `long-id-...`; always give the long form. Every run that gets past reading its input replaces the saved file, even with no rows.

| if | then |
| --- | --- |
| the ledger lacks an earlier try, as after a loss | `pay` first uses that id up, with a payment that is rejected as `too_late`. The row keeps its own id. If it was corrected, its first file may then get `id_conflict` for it |
| an earlier try is held, or has settled with other values | the row is not sent. `pay` lists that try, and exits 1 with `already_sent` |
| the rows were rejected as an `--atomic` group | all are saved, or none. To pay only some, give them new ids |
| `pay` cannot note a rejection beside its state | the row is neither listed nor saved, and its outcome is given as unknown. Mend the folder, and finish the run as it says |
| the search below was not whole, or not clear | a rejected row is not saved, since it may have been paid since |

### Files with neither ids nor a batch name

For these, `pay` also [searches](../../docs/reference/http.md) the whole ledger for each row's values, which [takes long](../measurements/earlier-figures-banks.md#files-of-payments) on a large one.

| it finds | and then |
| --- | --- |
| an equal row of a named batch | refuses with `already_sent`, even with `--resume`. Give that batch's name, or a new one |
| an equal payment with no id, as releases up to 0.4.0 sent | counts the row as sent. Check its date before you give `--resume`, since it may be another month's |
| more such payments than equal rows, and one of them settled | cannot tell whether the rows were paid, and refuses with `already_sent`, even with `--resume`. Find the unpaid rows in your statements, and pay only those under a new `--batch` |
| a part of the ledger that no node can read | refuses with `history_unread` if your bank has ever paid a batch, or a file with an earlier release, or used any channel of a ledger that began under one |
