# The tests that went, and the promises, checked against 0.5.0

A model that had deleted no test, and written none of the change, checked both. It compared the names of all tests at d98ae15e and at 6dffe015: of 2,411, 253 were gone.
It matched those against the `tests-that-went-*` lists, and looked up the rest by their nearest new name, or by the commit that removed them. It did not compare the bodies of tests that kept their names,
or look for cases dropped from a test's parameters.

## Owed, and now ported

| scene | why it still states a promise | now |
| --- | --- | --- |
| A new format waits for a spare, and then shuts an old mirror out | It was listed with "none", since only format 4 was left. Format 5 brings the wait back | `field/upgrades/test_new_format.py` |
| Operators force out a dead replica that holds a format up | the same | the same |
| Three rival recoveries, with a rollback | The keepers' model had two rivals of one identity at most | `keepers_model`: `three_rivals_and_a_rollback`, 2.1 million states, among the slow searches |

## The 11 deeper searches of the nodes' model

The lists mention only six searches. Eleven more left `node/tests/model/deeper.rs`. Each had a recovery that counted replicas' disks, and the six that stayed have none.

| searches | what states their promise now |
| --- | --- |
| two rivals among lost disks, with 3, 5 or 7 replicas, or with a successor that opens (4) | `keepers_model`: rivals with 3 and 5 keepers, and a slow rival beside a second disaster |
| three rivals (2) | the new search |
| one recovery among lost disks, beside a roll call or with seven replicas (2) | `keepers_model`: a recovery beside a running leader, whose clone stands for a roll call's winner |
| a recovery or rivals during a replica's replacement (2) | The keepers' choice does not depend on the voters. The simulation's `replacements` recovers at any moment of one |
| a token beside a recovery (1) | A replica's fence no longer counts. The simulation has `a_disk_that_is_rolled_back_past_its_fence_has_no_token` |

No model now has Raft and a recovery together. Only the simulation does.

## On no list, and not owed

- The seven scenes of a doctored command or a thief, in the nodes' model, were about what replicas sign. `e2e/doctored/keepers.rs` puts such commands to keepers, on real processes and not exhaustively.
- `a_mirrors_segments_are_joined_to_the_archives…` and `few_of_a_fleet_ask_the_replicas…` went with mirrors' ledgers.
- The others that were looked up had been renamed, most with a keeper in a mirror's place.

## Still owed

- The checker's timetable for separate machines has no version with keepers.
- No test bounds how often replicas that recover together read the archive. That was a cost, and never a promise.

## The promises

`docs/promises.md` of 0.5.0 was compared word by word with the page just before the manual was rewritten. For a service with five keepers, no promise of safety is weaker. These differ:

| what | verdict |
| --- | --- |
| If most keepers' clocks are over ten minutes slow, new UUIDv7 ids are refused. If they are set back with a block under way, payments wait | **Weaker,** in availability: 0.5.0 read no keeper's clock. It is the price of refusing an intruder's leap in time |
| Changing the keepers changes the certificate | **Weaker** for an HTTP stack that runs no `kedge follow`. The clients notice nothing |
| Three keepers survive one fault of a disk or an image in all | Newly stated. 0.5.0 gave numbers only for five |
| Lost replicas that return with their keepers pay until they have read the notice | Newly stated. With keepers, 0.5.0 did not wait for the archive either |
| A mirror's ledger no longer saves the last 15 s | That was only for a service without keepers |
