# Two payments taken for one

A model, testing the clients, ran two equal `kedge pay` at once from two copies of a key. Forty commands said `settled`, and 20 to
31 payments were made. A rerun with `--sequence` also took a later equal payment for its own, or got `sequence_conflict` for one
that had settled.

The service knows a request by its channel, number and values alone. Every command shared the channel `command-line`, the lock
was on the key's file, and it ended with the process while the number was still in doubt.

| option | outcome |
| --- | --- |
| a better lock | one machine only, and no help after a kill |
| the reply says whether it is a repeat | a rerun still cannot tell its own payment from an equal one |
| a nonce in the request | a change of protocol, and the ledger does not list it |
| a new channel for each payment, or each machine | containers use up a bank's 4,096 |
| reserve each number by a rejected payment | exact, but doubles every bank's feed |
| lanes | chosen |

A lane is a channel with a random name. A command takes it by removing a file, and leaves a new file only once it has its answer.
The file's name binds it to that boot and folder, so a copy is worth nothing. Past 256 lanes a command wins an old one by a
rejected payment that nobody else could send. The printed number holds the lane, so it is good on any machine and cannot be
mistaken for one of 0.3.0's. A rerun whose channel has moved on reads its result from the ledger.

A channel that the user names has a lock for the whole machine, and a note of each request in doubt. Two machines that name one
channel can still collide, and so can two folders after a kill.

Another model found that `pay` exited 1 with no word of the money when its output could not be written. It now says so.

**Cost.** Up to 256 of a bank's channels, one more call on a new lane, and a rejected payment for each new lane after that.
Commands no longer wait for each other.

**Tests.** `test_equal_payments_at_once_from_two_folders`, `test_a_rerun_after_an_equal_payment`,
`test_machines_that_never_come_back_do_not_use_up_the_channels` and `test_results_that_cannot_be_printed`.
