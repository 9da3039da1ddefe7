# Files that vouched for a client

Found by models, testing the clients. It replaces the rules for doubt in [newest-checkpoint.md](newest-checkpoint.md).

A bank was told `settled`, an approved recovery lost the payment, and its client paid on with nobody deciding.

| trigger | what was believed |
| --- | --- |
| the folder was restored from a copy | the copy's checkpoint |
| a clerk paid while the lock was held, or as another user | the stack's checkpoint, for the whole folder |
| a held lock removed the record, with its note that a stack shared the folder | a command's checkpoint, for the stack |
| `service.pem` was mounted as one file | that a person had put the newer certificate there |
| a power cut took `--checkpoint-file` back | that file |
| `--checkpoint` was left in a script | that it was still the newest |
| the disk was full | nothing: the record was deleted, so even a plain rollback passed |

The cause was one. To pass a loss a client must know the last reply that anybody was given, and we let files say so.

## The fix

A process passes a possible loss only if a replica answered it before the recovery. That answer covers all that came earlier,
and its memory covers the rest. Stored checkpoints can only object. No other process inherits the step, and the certificate
stays until a person accepts. `kedge follow` must replace it for its stack, so it marks the file. `--checkpoint` counts only if its
seqno lies in the reign of the held identity, which needs no memory.

The record's doubt, boot id and note of sharing are gone, with every deletion of it, and the look at a neighbour's state.

`kedge follow --accept` also exited 0 if it reached only nodes under another identity. It now fails. We store no halt then,
since a fingerprint that was mistyped, or left in a script, would stop a sound bank.

We kept the rule that a newer certificate, put there by hand, is an acceptance. That was [a mistake](deployed-certificate-accepted-a-loss.md).

## Cost

After a possible loss, every command, every restarted gateway, every reader that has called only mirrors and `kedge follow --once
--checkpoint-file` halt until `--accept`, even if they lost nothing. Until then a running gateway's `service.pem` verifies no new
receipt. Lossless recoveries need nobody, as before.

**Tests.** `field/following/test_files_that_forget.py`, `test_own_stacks.py` and `test_client_halts.py`,
`python/tests/test_approved.py`, and `e2e/following/approved.rs`.

The seeds of `test_shared_folders.py` were run with one fix at a time undone in the Python client. They found each of three: files that
vouch for a new process, a copied certificate that counts as a decision, and a halt that takes the recovery's seqno.
