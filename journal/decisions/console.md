# The console is the status, rendered on the server

**Problem.** `kedge status` gives a paragraph and a table of nine columns. In an outage it forgets the nodes that only the ledger listed, and it has no rate and no positions.

| question | chosen | others, and why not |
| --- | --- | --- |
| What it concludes | `Survey`, which `kedge status` prints too. | A second judgement could disagree with the first in the worst hour. |
| Who serves it | A process on the reader's machine, with his key. | A page on the nodes dies with them, and would need the key in the browser. |
| How it stays current | No script: the page loads itself every 2 s, and `/paused` does not. | A script that polls leaves a green page standing when the console has died. A reload shows the browser's error. |
| Its client | A new one for each look, about once a second. That costs a handshake with each node. | A lasting one would miss a new `operator.toml`, and a person's decision after a halt. |
| The rate | Each node's count of answered payments, now in its status too. | The growth of the seqno counts orders, and so doubles single payments. |
| The positions | `GET /v1/day/positions`, from the totals that the state has anyway. They are worked out after the state is let go. | The last closing is a day old. What is held is left out, since it takes a scan of all holds while payments wait. |
| Other sites' pages | The gateway's check of `Host` and `Origin`. | A fixed port in `Host` would break `ssh -L`. |

**What was wrong at first.** One loop made the survey and the reads, so each look in an outage would have waited for the reads to give up. They are now two loops. The first screenshots showed the table clipped, so that -150,000,000 read as -150,000. It now takes a row of its own if it must.

**Limits.** A machine that has no certificate yet gives no status, so a restore on it shows only in `kedge recover`. A bank cannot read the directory, so its page does not say what the loss of a site would do.

**The package and a git URL** were tried once each, with one release build. `cargo install --locked --git` of a local repository passed the demo in 50 s. The package, installed by `apt` in a minimal Debian 12 with no compiler, passed it in 55 s as the user `kedge`. The unit was verified, and not started. An install from git does not read `.cargo/config.toml`, so each of its processes seeds the jitter source that the file turns off.
