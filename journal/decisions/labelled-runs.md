# Two files, or two desks, taken for one

Found by models, testing the rules of [files-paid-twice.md](../bugs/files-paid-twice.md) on real processes.

| it showed as | cause |
| --- | --- |
| Tuesday's file began with the 8,192 rows that were all of Monday's, or all that was sent of it. They were reported as settled, and not paid | the ledger did not say whose a request was, or where a file ends |
| two desks gave `--again` for one file, both heard `settled`, and it was paid once | both took one number, and the service knows a request by its values |
| the same with equal single payments on one `--channel` | the same. The note of a request in doubt was on one machine |
| `--again` finished yesterday's run, which was cut short, and called today's paid | any unfinished run counted as this command's |
| after an accepted loss, two runs of `--again` were sent again as advised, both heard `settled`, and one was paid | a run was known by a number that the loss had freed |
| `--again` with the number that 0.3.0 had printed was told to begin a new run, and paid twice | that pair of flags was looked for on the shared channel only. A short number is now always 0.3.0's |
| equal rows that two requests of a long file had rejected were refused as paid | only the last request's rejections counted as due |

## The fix

The missing fact is now in the ledger. A *label* is a payment that is always rejected, sent as a request of its own just before the
rows. Its reference has the hash of those rows, its account the file's hash and the request's place, and its amount the run's
number. That number is random, so only one command can win a label's place, and it is what `--sequence` takes. Whoever is about to
send rows looks for their labels in the same search. If one is the channel's last request, it sends a label of its own first. So rows
that follow their label are that run's.

A file of one request, paid for the first time, needs none: two desks that send it mean the same payment.

A single payment on a named channel now takes its number as one on a lane does. It follows a request that nobody else could send, or
the command that had the last answer left it. The notes of requests in doubt are gone.

A rerun of `--again` is refused if another file has since paid one of the rows that are left, since that may have been its rest. A model,
attacking this, had a running command stop half paid for that reason, and was advised to type the same again. A command that is under way now goes
on, and the refusal says from which line to make a new file.

Another model found that any conflict counted as being under way. A rerun that another desk overtook with the very rest of its file, before
it had got a request in, paid that rest again. Only an answer to its own rows counts now (`test_a_rerun_of_again_that_is_overtaken_by_its_own_rest`).

| tried on paper | why not |
| --- | --- |
| end every file with a short request | tells a finished file from a longer one, but not two that are cut short |
| never resume without `--sequence` | the refusal must name the number, and typing that takes Monday's rows for Tuesday's |
| the label as a row of the request | 8,191 rows a request, so 0.3.0's runs would need a second division |
| a label for every file | simplest, but a rejected payment in the feed for each ordinary file |
| a channel for each run | 4,096 in a bank's life, and two desks no longer meet on one number |
| the label's own sequence as the run's number | another desk can have it after an accepted loss |
| a plain random number | mistyped beside `--again`, it begins a new run. It has check digits from the file's hash |

**Cost.** One rejected payment and one more round trip for each request of a long file or of `--again`. A rejected payment
when a desk first uses a named channel, after a reboot or a recovery, and whenever another has used it since. `--again` with no number refuses
while the file's last run is unfinished, where 0.3.0 finished that run.

**What is left.** A desk that runs 0.3.0 writes no labels.

**Tests.** `field/paying/test_files_told_apart.py`; `test_a_daily_file_whose_first_request_never_changes`; the storm's
`test_every_equal_payment_that_is_due_is_made`; and `plan/tests.rs`, which interleaves runs against a model ledger.
