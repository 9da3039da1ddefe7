# Files that were taken for others, or not known again

Found by a model, testing the rules of [files-paid-twice.md](files-paid-twice.md) on real processes.

| it showed as | cause | fix |
| --- | --- | --- |
| a file that began with the 8,192 rows of yesterday's reported them settled, and paid only its rest | any recent first request counted as this file's, cut short | a run goes on unasked only if it ends its channel. Otherwise the file is refused, with the number that resumes it |
| last week's file paid its tail again, after this week's began alike | a recent beginning stopped the search for an old run, and only the last run was judged | the search goes back to the oldest such beginning, and a paid run is judged first |
| the rerun of an `--again` reported 0.3.0's run of that number, and paid nothing | the number was looked for on both channels | `--again` means the shared channel only |
| a file that 0.3.0 had all rejected, cut short, was paid twice | the number was next on both channels, and the rerun took the former one | the former number is used up first |
| a busy payer's file with padded references paid again as CSV | rows are compared trimmed, but the search by reference is exact, and it finished first | the five days are always read by payer |
| a distant desk tried for ever, whatever `--timeout` said | planning again had no bound | it stops once it has been overtaken for that long |
| `pay --channel` failed where no folder can be written | it had to note the request | it uses up a number, and takes the next |

**Cost.** A busy payer's file now always takes as long as one with no references did: 39 s after 2,000,000 payments, under a
load of 400. Looking up a few paddings too would only have moved the hole; the quick search needs a service that lists by
trimmed reference. A file that begins like a recent one reads its payers' payments back to the first that did. A run that other
files have passed needs its `--sequence`. A read-only machine leaves a rejected payment for each one with `--channel`.

**What is left.** The ledger does not say where a file ends. One that ended with a full request, or was cut short, looks like the
beginning of any longer file until something follows it. After five days a file is still found by one exact reference. The shared
channel is not fair to a distant desk.

**Tests.** `field/paying/test_files_misjudged.py`, and the three that were left are mended in [labelled-runs.md](../decisions/labelled-runs.md),
[search-for-a-file.md](search-for-a-file.md) and [distant-desks.md](distant-desks.md).
