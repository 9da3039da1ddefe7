# Keepers that only append

## The problem

In six runs of release 0.4.0 that destroyed every replica and spare under load, each lost 20 to 1,190 acknowledged
payments. Replicas that were cloned or restored from images could go on paying. Nothing outside the operator's machines
knew where the ledger ended. [The model](keepers-model.md) settled the rules; this is how the processes follow them.

## Where keepers get their entries

| option | for | against |
| --- | --- | --- |
| As Raft's learners, beside the followers | No further round trip | Keepers need terms and truncation, so the service key can make them drop data. An election may need their tail |
| After the commit, one message at a time | Simplest | A block waits for the answer to the one before: up to two round trips |
| After the commit, in a pipeline for each keeper | One round trip and one sync. A slow keeper delays nobody | The leader sends and signs each block once for each keeper |

The third was built. The others were only reasoned about.

Medians of 40 single requests, in ms, in three alternating rounds. This was a debug build with three replicas, behind
proxies that add the delay, on a 32-core machine whose load was about 90. It shows the number of round trips, and
nothing of the peak.

| round trips to five keepers | a payment | a read |
| --- | --- | --- |
| no keepers | 3.3 to 9.7 | 2.0 to 2.5 |
| all near | 7.1 to 13.2 | 2.9 to 4.5 |
| all 30 | 36.7 to 43.9 | 32.8 to 34.0 |
| three 30, two 300 | 37.7 to 47.4 | 32.7 to 33.8 |

## Smaller choices

- **Empty blocks.** They stay off the keepers until the next full block, so that equal roots mean equal logs. Releasing
  them without asking would be free, but one can carry a reply, which a clone would then give. So each costs one question.
- **"Released" is the signed checkpoint** that mirrors already get. Only "committed" needed a new statement. Under load
  the blocks' headers carry the release, and no checkpoint is signed.
- **Approvals are checked before the sync,** against a directory that the keeper carries ahead of its execution. Checking
  while executing would be simpler, but the keeper would already have confirmed the block. This needed every change of
  an approved plan to have a leaf: format 3 left out those that changed nothing, so the plan's hash could not be rebuilt.
- **No pledge.** A replica syncs a mark beside its key after each append, to notice a rollback. A keeper learns of one
  by waking, and saves that sync.
- **No floor of time.** It was first written into the keeper's note and every message. A [final time](final-times.md) is
  now a transaction, and all of that went.

## What failed

- A keeper first followed successors as a bank does. A bank halts at an attested recovery, so the two keepers that had
  been down during one never followed it. A keeper now follows any step that a majority of keepers signed.
- A newcomer was first listed once its log was level. The simulation replaced keepers in turn, and lost the history
  before their snapshots. It is now listed only once it has verified all the history.
- A new leader must not take the list from its applied directory. After a restart that is the last snapshot's, whose
  keepers may have gone. It reads the last released list from its log.
