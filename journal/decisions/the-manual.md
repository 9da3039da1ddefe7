# The manual teaches the job, and tests run it

## The problem

The manual had 93,000 words. It was accurate, because each fix had added its sentence, and hard to use for the same reason. A model that set up a service from it, as a new operator would,
needed 14,400 words for that, and 11,400 more to pay as a bank. It named five sentences that it could not understand. All five described a rare case, in words whose subject was "it" or "one".
Users' pages linked into this journal 48 times. Tests read two things in the manual: the error codes, and one `shred` command.

## Options

| option | words | why not |
| --- | --- | --- |
| Shorten each page where it stands | not tried | Earlier shortening had made the hard sentences: it kept every fact, and dropped the nouns. |
| Put each design beside its crate, as a Markdown file | 27,000 leave `docs/` | It only moves the count, and promises that they are current. |
| Print all of `--help` and the OpenAPI schemas | about 5,000 for the schemas alone | The program prints both. The pages list each command, flag and endpoint, and leave the rest to it. |
| **A book for each reader, from a blank page** | see below | |

| part | before | after |
| --- | --- | --- |
| what an operator reads before going live | 14,400 | 3,000 |
| a disaster | 3,500, in the runbook | 560 |
| designs | 27,000 | 3 pages; the rest is in `designs/` |
| figures | 8,400, of five releases | 1 page; the rest is in `measurements/earlier-figures-*` |
| formats | 14,700 | unchanged, but for what format 5 adds |
| all of `docs/` | 93,000 | 38,300, and 43,000 with the pages on signatures and the business day |

The formats were left alone. They are tables of bytes with no reasons in them, and the Python verifier was written from them.

The test for keeping a sentence was whether its reader would act differently for it. What a command does in a rare case, and then explains in its own refusal, failed that test. Those cases
are in `designs/`: `paying-from-files`, `offline-commands`, `inspect`, `archive`, `api`, `gateway`, `mirror-costs` and `synth`. Each promise kept its numbers and its limits, and lost only its links to the bugs behind them.

The cost is that `designs/` will age, as the whole journal does. So the argument for safety has a page in the manual, which must stay true.

## What keeps it true

| check, in `field/manual` | what it would catch |
| --- | --- |
| Each shell and Python block runs, on the sample's 17 nodes or a local cluster, and prints what the page shows | a renamed flag, a changed verdict, steps in the wrong order |
| Every command in running text has the flags that it is given | the same, in tables |
| The pages of commands, endpoints and errors equal what the generator makes now | a new command or code with no line |
| The refusal of an unknown setting lists the known ones, and each must have a row | a new setting with no line |
| Links, anchors, pages that the code names, and the limits on size | |

The configuration page is checked, not generated. Its structs' comments are for maintainers, and have no defaults.

Blocks that need `cargo`, `ssh`, `sudo` or `systemctl` do not run. For those, a test installs the Debian package into an empty folder, and `e2e/machines/systemd.rs` holds the unit against real nodes.
No test starts a node under systemd.

The operator's test sets `recover_after` to an hour. With the sample's one second, a busy machine could recover between two steps, and the page's output would be wrong for a good reason.
