# Two old runs that were not looked for

Both were found by a model, testing the clients. Each paid rows twice with exit 0, where 0.3.0 had not.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A file that 0.3.0 paid with `--channel` was paid again by the same command a week later | A named channel's old requests were searched only with `--sequence` | They are searched whenever it is given and has been used | `test_a_file_on_a_named_channel_is_known` |
| A run of `--again` was cut short, and a week later the same command began a new one | Unfinished runs were looked for in the last five days only | The last run is read, however old | `test_a_run_of_again_that_was_cut_short_last_week` |

Without `--again`, that file was answered with the results of the month before, and the advice to give `--again`. An unfinished last run now comes first.

**Cost.** A file with `--channel`, and a long one with `--again`, each search further back. The second also reads the file's last run.

**What is left.** A file that 0.3.0 sent on a named channel is known after five days only with that `--channel`, as it was then. Nothing tells its
request from a gateway's.
