# A failed look-up of ids is no verdict

**Problem.** [A keeper that could not look ids up](keepers-judge.md) held the block anyway, and checked it later. An intruder [blinded them all with load](../bugs/a-time-out-passed-a-resend.md). Telling a time-out from a lack of runs would not do: he can wait for keepers that have just started.

**Rule.** The first keeper to hold a block has looked its ids up, in its own runs or a fellow's. A keeper whose look-up fails holds only as far as another keeper does. It still checks that part when it can, and seals it only then or once a majority holds it, since a keeper of 0.6.0 may have held it unchecked.

Asking for a majority's word instead of one fellow's was considered. A recovery must bring every keeper to the furthest log, which one keeper may hold alone, so blind keepers could then never finish it.

## A block that nobody can judge

| option | result |
| --- | --- |
| Wait for the verdict everywhere | The keeper's rounds and its report at a fence would hang, so no recovery could drop the block. Not built |
| Cut the block, and let the leader send it again | A log whose pledge is lost may have been acknowledged, and must never be cut for a failed read. Not built |
| **Keep it unheld, and stop waiting** | Answers and reports show what is held. Only a log with no pledge to go by is waited for at a fence |

## The leader's part

Such a block holds up all behind it, though channels and new UUIDv7s need no run. So a leader asks the keepers about a made-up id four times a second. While some say that they cannot tell and none can, it asks them about each request's new ids, and answers 503 if none can tell. A new leader does so until a keeper has answered. It needs no new message.

Asking before every request would add a round trip to each payment with a plain id.

## Cost

- One small call from the leader every 250 ms. Payments wait for nothing more while one keeper has its runs. This has not been timed.
- While no keeper has them, plain ids get 503, where 0.6.0 paid unchecked.
- If the last keeper with runs dies between the leader's question and the others', all payments wait: until it returns, another gets its runs, or operators recover.
- The promise holds once every keeper runs this release.
