# Several operators' approval

One operator's key could add a key to any bank, and could recover the service onto machines of its own.

## Where the rule for changes lives

| option | why or why not |
| --- | --- |
| In the HTTPS handler | It sees a committed directory, so two requests with one approval could both pass. |
| In every replay | An opening's changes would need a way round it, and replay merges neighbouring requests' changes. |
| **In the leader's executor, as a request is taken** | Chosen. It sees the changes before it in the same block. Followers take the leader's signature, as they do for who sent a payment. |

The ledger keeps the hash of a plan, not the plan. The changes follow it anyway, and a change that holds
changes would be a recursive type for a decoder to bound.

A resend after `outcome_unknown` must not be refused as a reuse. The directory keeps the last plan's hash,
and that one request is answered as done while changing nothing.

## What a recovery's approval binds

The fence needs the approval, or one operator could close the service. A replica has no restored ledger
then, so the number and the version are in its note of the operators. `Prepare`, `Record` and `Open`
each stop or redirect a replica without a fence, so they are refused unless an approved fence came first.

We first meant the minter to check the version too. On machines that have never served, the dry run
cannot learn it, so no plan could ever have matched. The minter checks the signers and the plan against the
ledger; the version is checked where it is known. Reuse is prevented by the identity, which ends once.

An interrupted recovery leaves identities that never opened, and its rerun must end those. A replica takes
the approval for them as long as it still has its fence on the approved identity, which it drops when it
sees any successor open. The minter takes it if the log is a bare opening that kept the same plan.

Running the command is not counted as an approval. A TLS handshake leaves nothing for the ledger to keep.

These rules are tested on real processes. They are not in the model. A doctored command's unapproved
steps are tested; one that departs from an approved plan at `Mint` or `Install` is not.

## Spares

A spare takes the place of a replica that has shown no sign of life 0.5 s after enough others have
reported. A dark site is therefore replaced too. Waiting longer would tell dark from destroyed no better,
and would add to every such recovery; `--onto` keeps the old set.
