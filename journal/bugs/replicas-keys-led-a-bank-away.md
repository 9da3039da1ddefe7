# With keepers, the replicas' keys led a bank away

**Found by** a model, testing the chain of trust. With a majority of the replicas' own keys it led a running bank to a made-up successor, even under `banks_follow = "lossless"`. That bank then missed the true recovery.

**Cause.** Only keepers could sign a succession, but a roster could still sign a policy. So the thief named his own operators, who approved his plan. The model that fixed it found a second way: given a truly approved plan onto the same machines, their keys could say that any successor had opened under it.

**Fix.** Where there are keepers, they sign each policy, and only the one that their released directory calls for. Its `roster` then holds the hash of their list, so no layout changed and each new list signs it again. They also sign every link of an approved step, unless its plan is for `--without-keepers`. Processes that share a folder now keep the later policy whatever roster came with it.

**Not done.** Asking the keepers before each approved step would fail just when they are gone, which is what such a step is for.

**Cost.** Under `banks_follow = "approved"`, a change waits for the keepers to hear of its release: up to 100 ms on a quiet ledger. If a disaster falls between a new list and its policy, a caller that had not pinned the last policy may halt at an approved recovery. A client of 0.4.0 takes no policy from keepers. Payments are not touched.

**What remains.** A plan for `--without-keepers` is signed before the successor's key exists, and only its machines can name that key. So a thief of their keys and the true machines give a bank the same bytes. A bank that refused his successor would refuse the true one, and the true run would hand him the key on those very machines. That proves nothing for a plan that is never run: an operator's signature on the successor's key would stop the thief there, and was not tried. It takes `banks_follow = "approved"` and the keys of the machines that are to be the replicas. Keepers cannot help a bank that hears neither them nor the replicas either: [it must take them for dead](../decisions/what-no-client-can-know.md), or never follow such a plan. But retired operators, or a recovery of living replicas, now need such a plan.

**Tests.** `field/following/test_whose_word.py`, and the golden cases of `crates/trust/tests/trust/keepers.rs`, which both verifiers pass.
