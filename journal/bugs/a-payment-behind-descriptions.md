# A payment waited behind requests for the API's description

**Seen.** The test of callers who take no replies failed twice, each time in a whole CI run. The first time its payment had waited 20 s. The second
time only the test's name was kept.

**Cause.** `/v1/openapi.json` built the whole description for every request, which takes milliseconds, on one of the four threads that carry HTTPS.
It needs no key. The test's connections take four kinds of request in turn, so all its requests for the description met on one thread, and its payment came to that one too.
Now the text is made once. No other handler repeats work that never changes.

| debug build, on a machine with twice as much work as cores | before | after |
| --- | --- | --- |
| the leader's processor time | 5 to 9 s | mostly under 1 s |
| the payment's wait, 12 runs of each in turn | 1.0 to 3.2 s | 0.01 to 0.5 s |

**Not shown.** The failure itself never came back: 380 runs of the old program passed, some on starved cores. So this is the only cause of a long wait that was found, and
not proved to be that of the two failures. Wrong guesses were a crash in `h2` and the cap on memory. After the fix, 10,000 connections that flooded and hung up at random
left each leader running, at 270 MB at most.

A harsher hunt [did bring it back](rare-failures-counted.md), and only without the fix.
