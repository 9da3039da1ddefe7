# Modelling restarts and recovery

## The problem

The roll call and the recovery had only been argued on paper. A model is worth something only if it
runs the product's decisions, reaches the sizes at which the arguments differ, and can be shown to
notice a broken protocol. Five replicas is the smallest group in which "one more than a majority" is
not simply "all".

## How it is built

| choice | instead of | why |
| --- | --- | --- |
| A step is a request with its answer. Senders remember answers; a lost message is a step not taken. | stateright's actors and network | A set of messages in flight multiplies the states, and the interesting delay, a vote that its giver has forgotten, is kept anyway. |
| What a candidate knows about a replica is stored with that replica, and the hash ignores their order. | `symmetry_fn` and rewriting ids | Nothing needs renaming, and it works for breadth-first search too. Seven replicas became possible: 22.7 million states in 71 s. |
| A rollback picks any earlier entry and forgets every vote and fence. | saving backups as the run goes | One action, and no second disk in every state. |
| "No dead end" runs a fault-free script from every state. | `eventually` | stateright documents that it can miss counterexamples where paths join. |

Only the left column was built. Safeguards are switched off in the same search that passes with them
on, so a failure cannot come from the scenario.

## What it found

Reading the protocol in order to model it suggested the first two, and the model then confirmed them
against commit `66c252d`. Both need just one rolled-back disk, and both are fixed in `a2ca58e`.

1. **A record on a majority is not final.** Two successors in 16 steps, with three replicas. The same
   rule also lost an acknowledgement with no rival: a replica answers the fence, is emptied, rejoins,
   and its old answer still counts as the extra disk. See [recovery-protocol.md](recovery-protocol.md).
2. **A healthy replica's vote can overturn a roll call.** 22 steps, with five replicas. See
   [roll-call.md](roll-call.md).

Membership changes were at first left out, because they looked safe on paper. They were safe, and
not live. Adding one replacement gave dead ends within seconds, fixed in `593bcde`:

3. **The best log can be a listener's.** A leader sends entries before it syncs them, so after a power
   cut the joining replica may hold the most. The roll call named it, and Raft ignores a listener's
   candidacy, for ever. The candidate is now the best that can stand.
4. **"Enough are healthy" was judged by the newest membership.** The healthy replicas may still be on
   the joint one, where they are no majority, so nobody was elected and nobody called the roll. The
   rule now asks whether the best healthy replica could really win.

The model refuted several fixes on the way. One let any replica stand that
the best voter's log named, which includes the joiner. One corner remains, with three voters: the
joiner holds the only copy of a later leader's entry and refuses its vote to the one log that names
it. No choice of candidate helps, so it is a stated limit, and a recovery gets out of it.

The last came only from a deeper search that combined rivals, a live service and a lost disk. Nobody
had seen it by reading, and each pair of those had passed. It is fixed in `92f34ed`.

5. **A record that is never final can still be adopted.** A fences R. R is emptied or rolled back, and
   rejoins. A counts R's old answer, mints, and records on too few disks, since R refuses. The old
   service was never fenced on a majority at once, and acknowledges more. B then finds A's record,
   must adopt it, and drops those payments. The restart was checked at the record, which is too late:
   an accepted value must already be valid. Letting B pass over a record whose log is worse than its
   own was rejected, because a final record can look like that too. Instead A asks the fenced
   replicas once more before it goes on, which costs one round trip.

## What it missed

A majority restarts, and the best log is on a healthy follower that still hears its stranded leader.
The rules name that follower, but it never looked, so nobody called the roll. The black-box checker
and the simulation both hit this. The model's way out begins by letting every timeout pass and then
makes the named candidate act, so it assumes exactly the thing that was wrong.

## Wrong guesses

We took the first searches, one for each kind of fault, to cover their combinations. Finding 5 shows
that they do not, so the deeper searches mix them.

Holding the log before voting looked redundant, since the barrier is on a majority without the
replica. With a replacement under way the model loses an acknowledgement without it.
