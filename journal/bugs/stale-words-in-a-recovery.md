# A recovery went by a file, a plan or an impression that was out of date

**Found by** a model, testing recoveries; the last two rows by ones that tested the operator's tools. The tests are in `field/recovery/test_stale_words.py`.

| how it showed | cause | fix |
| --- | --- | --- |
| Two sites were switched off, so they sent no reset. The run ended the identity for a successor that needed them, and never opened; with a plan, it used the approvals up | with five disks in, the run went on before the others were dark, and counted them as alive. Its dry run had waited | it waits for them if the sites that have answered are too few |
| Spares that the dry run called lost stayed listed, and one that returned was fed new payments | the same | it waits if a replica loses its seat and a listed spare has not answered |
| A lost spare that the copy of `office/` lacked stayed listed, unnamed. Such a replica kept its seat beside free spares, and got the new key | only machines in the file could be dead | the ledger's other replicas and spares are called too. A sign of life is enough: a first fix waited for their reports, and so for a disk that hung |
| A copy of `office/` from before `policy --site` put a replica back in its old site. Payments were then acknowledged in two real sites, and lost with those | the file outranked the ledger | the ledger's site is kept, with a warning. After a loss [the operator must say](sites-after-a-loss.md), since an attack on this fix showed that the ledger may have lost the move |
| One operator's plan, from before a replica's removal, gave that replica the new key | with one operator needed, no change moves the version | a plan that seats a replica known to be removed is refused |
| A rotated key was copied to the running machines' `operator.pem`, and later revoked. After a restart it recovered without approvals, as the only operator | any change of that file since the last start was root's word, and voided the note | the note keeps the keys that it has seen revoked, and only a key that it never listed voids it. Replacing the operators always needs `--hold` |
| Root replaced the operators after every replica was lost. A running mirror turned the new key away, and the plan dropped its payments | root had no way to tell a mirror | a mirror started with `--new-operator` lets that key recover. Until then `--accept-loss` refuses, and says so. A first fix took the key from its `operator.pem`, which may name a revoked one |
| A backup that lacked its oldest segments was put on a listed replica, and nothing named the hole. Nor did a rerun, once the machine with the backup was lost | holes were looked for only in a history that was put together from files | they are looked for wherever no disk has served |
| A drill from a backup older than the last recovery was refused, though the real run worked. The test is in `field/recovery/test_kept_openings.py` | `service.opening/` was handed in only for a real run | a drill is handed it too, into its own folder |

**Cost.** The first two rows' runs wait up to 250 ms longer before their fence, or 500 ms with no plan. A run with sites and no loaded state, or from a backup alone, restores
once more before its fence. None of this was timed.

**Not fixed.** Lost replicas heed no notice that a key named by root has signed. They have never seen that key, so it is to them as a stranger's, and to heed it would let
whoever can write to the archive stop the service. `test_lost_replicas_stay_shut_although_root_replaced_the_operators` is expected to fail.

An approved run also removes spares that fell silent after its dry run. The signed plan does not name them, and released clients verify its bytes. Keeping every spare
that the dry run heard would leave one listed that was stolen since, which is worse. The report lists them under `lost`.
`test_an_approved_run_removes_no_spare_that_its_dry_run_kept` is expected to fail.
