# Coming back from a planned stop

## The problem

Every start is suspect, and a barrier must commit without the suspect replica. With three of seven down, a clean restart of a fourth closed the service until all three were back.

## The options

| option | why not |
| --- | --- |
| A "stopped cleanly" mark on the disk | It is rolled back with the disk. |
| The leader remembers the vote and last entry, and the disk stores nothing | The message can arrive after the replica has restarted and acknowledged more. So the replica stores its run's number once the leader has answered, and shows that. |
| The token clears the replica at once | It would be open while behind, and needs a new state. |
| **The token stands in for the barrier** | Chosen. The leader answers with its last entry, and the replica is vouched for as usual. It may acknowledge at once, which restores the majority, and votes when it holds that entry. |

## What the model said

We guessed that a token must be good once because of forgotten acknowledgements. The replica catches up with the leader before it votes, so the counterexample that the model found is a forgotten *vote*: two leaders in one term, with three replicas.

| left out | found with | what breaks |
| --- | --- | --- |
| the token is good once | 3 replicas, 259,269 states when sound | two leaders in a term |
| a barrier voids the token | 5 replicas, 1,101,145 | two leaders in a term |
| cleared replicas confirm the leader | 5 replicas and two entries, 7,981,998 | an acknowledged entry is overwritten |

The last needs five replicas: with three, the leader alone is the confirmation. With one entry its removal went unnoticed.

A search that mixed a token with a recovery then found a hole in the first design. A replica stops, returns, and is fenced as one of a bare majority that the operator attests. Afterwards it is rolled back to its stop, forgets the fence, and redeems its token with a leader that the recovery never reached. Refusing to count such disks would have broken `--disks-intact` after every clean stop. So the token is also noted outside the data directory, where a fence clears it. Rolling back a whole machine, keys and certificate too, still undoes that.

## What it does not do

Two replicas that are stopped together, with three down, cannot confirm each other. A token dies with its leader, which is why a leader hands over before it stops.

## An image of the whole machine

The note beside the key did not survive an image, and the old identity acknowledged payments after a recovery on four attested disks. The two quorums meet only in the imaged machine, so nothing stored there can help, and the leader cannot tell this from three replicas being down. Expiring the token would rest on a clock. Asking around for a successor helps only when the fenced machines answer.

So the recovery must not count a disk whose token is out, unless its leader is fenced too. That alone would refuse `--disks-intact` after any clean stop, so a leader now keeps a token only if it cannot commit without the replica that is stopping. What we gave up: a replica that stops while all is well, and returns after three others have died, waits like one that crashed.
