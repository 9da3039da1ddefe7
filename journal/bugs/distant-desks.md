# A distant desk's file never got in

**Found by** a model, testing `kedge pay` across a slow link.

**How it showed.** A desk 200 ms away stopped with `sequence_conflict` for as long as a nearer one kept paying files. 0.3.0 paid it.

**Cause.** A request must take the number after the last that its search covered, and that was stale before it arrived.

**Fix.** A desk that has been overtaken for a second takes the turn, by a rejected payment that makes the last number on the channel
`file-turns` odd. Every desk looks there before each request, and holds back. The holder makes it even when its file ends; so does a desk that
has waited for its own `--timeout`. Safety still rests on the shared channel's number alone.

Pauses at random, or guessing a later number, give no bound, and the second sends on a stale search. A queue of notes with leases
is fair to every desk, but needs the ledger's time and a search for each file. The turn is not a queue: a distant desk can still lose the race
for it, but only to others that were overtaken for a second.

**Cost.** One read for each request. Two rejected payments for each turn, and one of the bank's channels. A desk that is killed with the turn
delays the next file by its `--timeout`.

**Test.** `test_a_distant_desks_file_beside_a_busy_desk`.
