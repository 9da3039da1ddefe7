# A plan ahead of the keepers

Fixed. Seed 1 of `no_late_plan_or_change_of_nodes_undoes_another` met it, on a build whose
[feeds read past a seal](../decisions/pace-of-feeds.md).

1. The replicas log a change that moves the directory to version 12. No keeper gets it.
2. The dry run takes the highest version that any replica reports (`recorded_settings`), since a replica refuses the fence of an older plan.
3. The keepers take the fence, because a plan may be ahead of a keeper until the log's end is chosen.
4. They then refuse to record the successor: the chosen log is at version 11 (`approved_plan`). A new plan is for 12 again.

Nothing was lost, but the service stayed closed while those replicas answered.

| mend | objection |
| --- | --- |
| Keepers take a plan for a later version | A plan that was approved far ahead would never lapse |
| Keepers take the replicas' word for the version | An intruder has the replicas' keys |
| With keepers, replicas and the command judge by the last released version | A lapsed plan could fence a replica that lags, as it can today |

The third was taken (`approvals::allowing_for_unreleased`). The unreleased change may also have replaced operators or raised their number, so
a replica admits the signers of either end of its log. The keepers and the minter still judge by the chosen log alone.
The story `a_change_that_no_keeper_got_refuses_no_approved_recovery` shows it.

## A plan that a roll call made lapse

With `banks_follow = "approved"`, every roll call but an identity's first moved the version on. So an unattended recovery whose opening stalled
voided the operators' plan. Sparing only the roll calls of a process that had installed the identity was rejected, since a seat that follows
later can be the candidate. Now no roll call moves the version while `recover_after` is set. Such a service never promised that: the same power
cut can as well end in an unattended recovery, which a plan outlasts by design.
