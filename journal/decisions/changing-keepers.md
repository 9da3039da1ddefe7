# Keepers change by a recovery

**Problem.** Release 0.5.0 logged each new list within the identity, and needed both majorities until it was released. A model, reading that code, found three ways to stop
the service for good, each with keepers already down. A newcomer woke only once it was listed, so the list relied on a keeper that might never count. It fetched only what was released, so it might
never get its own list. And nodes did not ask it for its report.

**Decision.** An identity has one list. The leader feeds the newcomer, which wakes before it is listed. The leader then runs an unattended recovery whose opening has the next list.

## Who runs it

| option | why or why not |
| --- | --- |
| The operator's command, with a plan | It needs a second approval, since the newcomer must be named before it may read. A command that dies behind its fence closes the service until a person acts. A program that posts `add_keeper` would stop working. |
| **The leader, as an unattended recovery** | Chosen. The approved change of the directory is its authority, and each keeper checks that for itself. Any listed node finishes it, banks and commands follow it already, and it makes no plan lapse. |

The keepers' leave to fence is their report of silence, given on request. A fence with no reports would be simpler, but one that reached a single keeper could be finished by nobody.

## What the design had missed

"Those who stay are a majority of the new list" is not enough, because a keeper that counts under the parent counts under the successor at once.

| fault | story | rule |
| --- | --- | --- |
| A rolled-back keeper wakes among the old list | It and a newcomer hold the successor's first payment. The other old keepers have yet to go on, so it wakes without that payment, and follows. | It wakes again if it woke beside the record. |
| A start is known only to keepers that leave | After a rollback it takes a lower one, and its forgotten answer still counts. | A start is above `epoch << 32`. |

Both were found by reasoning, and the model shows each without its rule. Having every keeper wake again would have done for both. But with two dead, that needs every link between the rest,
behind the fence.

## What is left of joint lists

Nothing makes a second list any more. The rule that reads one stays, `in_force` and the leader's two majorities. The plan was to refuse an upgrade in mid-change instead. But a log shows a release only in its next
block, so a quiet ledger whose last change was of its keepers looks half changed after any restart, and would be refused for no reason.

## Cost

- The certificate changes, so a bank with its own HTTP stack must run `kedge follow`.
- A successor opens only on one more than a majority of its replicas. So if just a bare majority runs, the others become spares, after 5 s. The first version asked for three seats, like any unattended recovery.
  A model, testing it, closed a service of three with one failure behind the fence, and a service of one with none. Now a majority of the replicas may finish by itself, and a successor that does not open is recovered in turn.
- A recovery waits for every replica of three, where a payment waits for two. With one disk at 0.9 s a sync, a model that tested it saw payments stop for 77 s. So the leader times a sync at each replica first, and
  waits with an alarm if any takes over 200 ms. Going ahead beside a slow one of five still cost 12 s. A disk that slows down or hangs behind the fence still costs seconds.
- While a change is due, a listed spare can finish its recovery, and so take a seat, although `recover_after` is off. Only a replica can begin it.
- A sixth keeper beside two dead ones is needed for each payment, from the opening on, as it was before. It has woken by then, and so has shown that it reaches the others.

## Tests that went

| test | why |
| --- | --- |
| `keepers/test_unfinished_additions` | Its two known issues are mended. `keepers/test_changing_keepers` has both scenes. |
| `unattended/test_missed_news`: a new keeper whose list was never released | No list is logged that could stay unreleased. `stories/changing_keepers.rs` interrupts the recovery instead. |
| `rules`: a list changes by one keeper | The rule is gone. Two tests of the new one took its place. |
