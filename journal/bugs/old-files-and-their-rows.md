# An old file, whose rows had been sent since

Found by two models, one testing the clients and one reading `pay` against its rule. Each case was shown on real processes.

| how it showed | cause | fix |
| --- | --- | --- |
| Last week's file shared a row with this week's. The refusal said to take that out, which made it a new file | a recent match ended the search before the old run was found | only a recent run of the file ends it. The refusal of an old run names the rows that have settled since, so its `--again` hides none |
| A file was all rejected, and its rows were paid otherwise. A week later it paid them again | only five days counted | all since it was first rejected counts |
| A refusal named ten of 28 paid rows. The advised file of the others paid 18 again | it relied on a second refusal, which does not come after five days | every line is named, in ranges |
| Old rejected rows were saved "to correct and pay", though paid since | the results were read as new | the message names those that equal a later payment, or else says how old they are |
| A run of `--again` paid its rest, which had been paid singly or by 0.3.0 | other channels did not count for it | they count from its beginning |
| This week's file finished last week's run of 0.3.0, and called 8,192 rows settled | only a labelled run had to be recent | any must be |
| Rows that were rejected were shown with an earlier run's `settled`, and `--rejected` was emptied | one row paid by hand, or a rejection under 0.3.0, made the old run current again | no results are given once all that it paid has been sent again, and some is due |
| A short number gave an older run's results, or finished another file's beginning and paid a row twice | each channel has that number, and the first channel won | the latest run is taken, and the rows of the others refuse it. If two are whole, the command fails and says whose results it gives |
| 0.3.0's number for a repeat paid rows that another file had paid meanwhile | that path had no check | the number is used up, and the file refused |
| A number printed for the shared channel paid again a file that 0.3.0 had paid meanwhile | it was taken for 0.3.0's repeat | the same, unless the shared channel came to that number only after the file was paid |
| A script that numbers its files paid one twice, under two numbers | the first went on the named channel, and so passed for 0.3.0's | none, and it is a known issue |
| One payment had three equal rows named as settled | a match is by value | none, and it is a known issue. The refusal says that fewer may have settled |

A third model attacked these fixes.

| it showed | what was done |
| --- | --- |
| New files had been moved to the shared channel whatever their number. A repeat of that number then paid a rejected file, and the next one could report last week's | undone |
| A paid file whose rows had been sent again got a new file's advice, to take some out | its refusal says that it was paid |
| A run that had sent only its first label paid a row again that was paid singly | what follows that label counts, but not for `--again`; that is a known issue |

A fourth showed that two more had to be undone.

| tried | why not |
| --- | --- |
| count what follows the first label of `--again` too | the refusal left the killed run's request on its way, and the advice then paid all the other rows twice |
| on a named channel, repeat a file only with `--again` | a script's saved row, rejected two weeks running, was refused with the first week's `settled` |

It also found three messages that misled. Only their words changed, and each has a test that fails without that.

| it said | now |
| --- | --- |
| "Take them out of the file", of rows that were due again | it says when the equal payments settled, and to take the rows out if those were for them |
| "The rest were rejected", with every row named | it speaks of no rest |
| "to correct and pay", of the later of two runs with one number | it says that the earlier may have paid them |

| tried on paper | why not |
| --- | --- |
| leave a row out of `--rejected` once an equal one has settled | that may be another week's, and this one still due |
| count three rejected rows less one payment as two that are due | a row that was doubled by mistake, and then paid once, would be due for ever |

**Cost.** A file that was all rejected, and paid by hand, needs `--again` when it is next due: the ledger cannot tell that from its coming back by mistake.
A file that is refused for a recent row searches as far back as one that is paid.
A gateway's equal payment stops the rerun of an `--again`, whose rest must then go as a file of its own.

**What is left.** 0.1.0 sent files on `command-line`, among single payments, so after five days they are known only with that `--channel`. Searching it unasked would take
a single payment for a file of one row.

A number that the caller chose does not say which channel it is for. `field/paying/test_numbered_files.py` shows seven ways in which that goes wrong.
One came with these fixes: once the shared channel has passed a script's numbers, its saved rows can still be refused with last week's `settled`, where they were paid before.
No fix was tried for that.

**Tests.** `field/paying/test_old_files.py`. One assertion in `plan/tests.rs` required the old run's results for a file with one row still due; it now requires the refusal that names
the other.
