# A mistyped number paid again

Found by a model, testing the clients.

**How it showed.** A single payment was repeated with one digit of its `--sequence` wrong, and was made a second time, with exit 0.

**Cause.** Any 16 digits named a lane and a sequence. An unused lane takes request 1, and a used one takes the next.

**Fix.** A lane's number has two check digits, modulo 97. A long number that fails is refused in words of its own, since those
of `sequence_conflict` advise paying anew.

A model, attacking this, repeated a number with another desk's `--channel`. It was the next there, and paid again; on an unused channel the refusal advised paying
anew. Three check digits over the channel's name let one wrong channel in 997 pass: `north`'s number paid again on `desk-420`.

So `pay` no longer gives out numbers on a named channel. Every new single payment goes on a lane, which its number names in full, and `--channel` plays no part in
a rerun. That also ended the four digits for the service's identity, which took one identity in 9,000 for another: a model, testing the clients, had a settled payment called unpaid that way.

| tried on paper | why not |
| --- | --- |
| more check digits | a number must stay below 2^53, or some JSON parsers round it. There are more names than numbers, so some always share a check |
| refuse a number that fits another of the bank's channels too | it refuses the right channel as well, and a loss can take the right one from the list |
| give each name a slot in the ledger | a search of all history for each rerun, which a silent archive stops |

**Cost.** A lane holds 100,000 payments, not ten million; then the desk takes another. The ledger no longer shows a single payment under its desk's `--channel`, unless
the caller chooses the `--sequence`. A bank that has used all 4,096 channels, and has no lane, must choose it too.

**Tests.** `test_a_single_payment_with_a_mistyped_number`, `test_a_single_payment_repeated_on_another_channel`.

## What the move to lanes left

A model attacked it.

| it showed | what was done |
| --- | --- |
| A bank with all 4,096 channels took an earlier epoch's lane after a loss, and a lost payment's number reported a new one | it takes one only if no recovery may have lost anything, and otherwise refuses (`test_a_bank_with_all_its_channels_uses_an_old_lane_only_if_nothing_was_lost`) |
| A payment with `--channel`, repeated with a short number that `pay` had not printed, is made again | [refused](listed-sequences.md) if the ledger lists an equal payment under that number, on a lane |
