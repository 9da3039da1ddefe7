# The operator's files, unmounted disks and harmless losses

A model that had not written the manual followed it on real processes, each on a loopback address of its own: set-up, a
backup, a drill, two lost sites, ransomware with a real loss, and both banks' reconciliation. It did so once from a new
service and once from one that it had upgraded from 0.2.0. The archive was a folder, and no systemd ran.

Two lost sites take four numbered steps, which are four commands with two approvers. Ransomware takes five, of which one
is an edit, `kedge init --add`, and a copy and a start for each new machine.

## Only the upgraded service showed the worst fault

A service from 0.2.0 gets its sites from `kedge policy --site`, which wrote no file. The recover command counted sites
by `operator.toml` alone, and so took five replicas for five sites. The minter counted by the directory, found two, and
lowered `sites_needed` from 3 to 2: outside the signed plan, and with no warning to raise it again. It was noticed only
because a line of the dry run was missing beside the first run's. Now the command counts as the minter does, and
`policy --site` updates both files.

Its `operator.toml` also named no `cluster.toml`, so the lost replicas stayed there, and `init --add` prepared all five
again beside the three clean machines.

| a removed node in `operator.toml` | verdict |
| --- | --- |
| leave it | `status` shows it silent for ever, and every recovery calls it |
| delete it | a repeated `replica replace` cannot tell it from a mistyped name, and it cannot be taken back |
| **move it to `[[removed]]`** | Chosen. A stale `cluster.toml` does not bring it back either |

## An unmounted disk

An empty folder is how a replaced disk is announced, so emptiness cannot be refused.

| option | verdict |
| --- | --- |
| `RequiresMountsFor` alone | Kept, but it needs systemd and a line in `fstab` |
| a marker on the disk | Every replaced disk would need one more step |
| **note the mount point beside the key** | Chosen. Any disk there will do, and none will not. It compares devices, so a bind mount from the same disk is not noticed |

A removed replica keeps exit status 0, since scripts know only 0, 1 and 2, and the unit does not restart that status.
The price is that a node which someone stops with SIGTERM behind systemd's back stays stopped.

## A reader by seqno after a loss that cost it nothing

Every recovery from two lost sites accepts a loss, even when nothing is lost, so this is the usual case.

| option | verdict |
| --- | --- |
| an acknowledgement covers earlier losses | A reader that slept through both would keep payments that no longer exist, unwarned |
| trust any `from` below the client's checkpoint | The seqno may have come through another gateway, which read the lost branch |
| **still refuse, but say how to tell** | Chosen. If its last transaction is still there, it undoes nothing |

So a program that pages by `from` and undoes at every 409 still undoes too much. Cursors have no such fault.

## Wrong guesses

- `kedge lost --bank` was thought to need the state, to learn who owns the account paid. Each settled leaf names that bank.
- `UnknownIssuer` was reported for a replica that is not admitted. That one has no certificate at all; the words came from
  one that a recovery had left out, which as often said "has not read that far yet", for ever.
- `cargo package --workspace` had stopped working, through a versioned dev-dependency that closed a cycle.

`variants` wrote 283 forms of the three settings files, a payment file, two plans, and certificates and keys. None paid
a wrong amount. A pasted no-break space gave a TOML error that named no cause, and an empty node name was accepted.

## Tests that were seen to fail

| test | against |
| --- | --- |
| `a_banks_list_has_the_lost_payments_to_it_and_no_other_banks`, `every_change_of_replicas_or_spares_leaves_both_files_true`, `a_replica_that_a_recovery_left_out_is_described_in_words`, `a_node_refuses_to_start_under_its_unmounted_disk`; the new assertions in `each_of_several_losses…` and `a_drill_with_approvals…` | the program at cb9db7f |
| `a_dry_run_says_why_a_running_spare_cannot_be_used`, `the_status_says_that_the_first_recovery_will_halt_every_bank_until_it_is_done`, the recovery in `sites_that_were_named_later…` | the code just before each fix |
| `a_removed_replica_is_neither_restarted_nor_started_and_a_failed_one_is_both` | the unit of 0.2.0 |
| `test_a_distant_bank_halts_without_using_up_its_patience` | the client of 0.2.0, which took all 90 s |
