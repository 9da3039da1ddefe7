# promtool test rules deploy/alerts.test.yml
rule_files:
  - alerts.yml

tests:
  - name: a healthy service raises nothing
    interval: 1m
    input_series:
      - series: kedge_can_commit{job="kedge", role="replica", instance="r1"}
        values: 1+0x60
      - series: kedge_leader{job="kedge", role="replica", instance="r1"}
        values: 1+0x60
      - series: kedge_voters{job="kedge", role="replica", instance="r1"}
        values: 3+0x60
      - series: kedge_commit_seqno{job="kedge", role="replica", instance="r1"}
        values: 900000+0x60
      - series: kedge_open{job="kedge", role="replica", instance="r1"}
        values: 1+0x60
      - series: kedge_open{job="kedge", role="replica", instance="r2"}
        values: 1+0x60
      - series: kedge_open{job="kedge", role="replica", instance="r3"}
        values: 1+0x60
      - series: kedge_snapshot_seqno{job="kedge", role="replica", instance="r1"}
        values: 800000+0x60
      - series: kedge_history_complete{job="kedge", role="replica", instance="r1"}
        values: 1+0x60
      - series: kedge_history_complete{job="kedge", role="replica", instance="r2"}
        values: 1+0x60
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 45m
        exp_samples: []

  - name: no snapshot verifies, and history has too few copies
    interval: 1m
    input_series:
      - series: kedge_can_commit{job="kedge", role="replica", instance="r1"}
        values: 1+0x60
      - series: kedge_leader{job="kedge", role="replica", instance="r1"}
        values: 1+0x60
      - series: kedge_voters{job="kedge", role="replica", instance="r1"}
        values: 3+0x60
      - series: kedge_commit_seqno{job="kedge", role="replica", instance="r1"}
        values: 900000+0x60
      - series: kedge_open{job="kedge", role="replica", instance="r1"}
        values: 1+0x60
      - series: kedge_open{job="kedge", role="replica", instance="r2"}
        values: 1+0x60
      - series: kedge_open{job="kedge", role="replica", instance="r3"}
        values: 1+0x60
      - series: kedge_snapshot_seqno{job="kedge", role="replica", instance="r1"}
        values: 0+0x60
      - series: kedge_history_complete{job="kedge", role="replica", instance="r1"}
        values: 1+0x60
      - series: kedge_history_complete{job="kedge", role="replica", instance="r2"}
        values: 0+0x60
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 45m
        exp_samples:
          - labels: '{alertname="KedgeNoSnapshotVerifies"}'
            value: 1
          - labels: '{alertname="KedgeHistoryHasTooFewCopies"}'
            value: 1

  - name: the leader has closed
    interval: 1m
    input_series:
      - series: kedge_can_commit{job="kedge", role="replica", instance="r1"}
        values: 0+0x60
      - series: kedge_leader{job="kedge", role="replica", instance="r1"}
        values: 1+0x60
      - series: kedge_voters{job="kedge", role="replica", instance="r1"}
        values: 3+0x60
      - series: kedge_open{job="kedge", role="replica", instance="r1"}
        values: 0+0x60
      - series: kedge_open{job="kedge", role="replica", instance="r2"}
        values: 1+0x60
      - series: kedge_open{job="kedge", role="replica", instance="r3"}
        values: 1+0x60
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 45m
        exp_samples:
          - labels: '{alertname="KedgeServiceClosed"}'
            value: 1
          - labels: '{alertname="KedgeTooFewDisksToRecover"}'
            value: 1
          - labels: '{alertname="KedgeNodeNotOpen"}'
            value: 1

  - name: the archive refuses, while the leader refills its history
    interval: 1m
    input_series:
      - series: kedge_can_commit{job="kedge", role="replica", instance="r1"}
        values: 1+0x60
      - series: kedge_leader{job="kedge", role="replica", instance="r1"}
        values: 1+0x60
      - series: kedge_open{job="kedge", role="replica", instance="r1"}
        values: 0+0x60
      - series: kedge_refilling{job="kedge", role="replica", instance="r1"}
        values: 1+0x60
      - series: kedge_archive_failing{job="kedge", role="replica", instance="r1"}
        values: 1+0x60
      - series: kedge_below_strength{job="kedge", role="replica", instance="r1"}
        values: 0+0x60
      - series: kedge_alarms{job="kedge", role="replica", instance="r1"}
        values: 1+0x60
      - series: kedge_unarchived{job="kedge", role="replica", instance="r1"}
        values: 0+1800000x60
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 45m
        exp_samples:
          - labels: '{alertname="KedgeArchiveFails"}'
            value: 1
          - labels: '{alertname="KedgeArchiveLags"}'
            value: 1
          - labels: '{alertname="KedgeNodeNotOpen"}'
            value: 1

  - name: the archive is late now and then
    interval: 1m
    input_series:
      - series: kedge_can_commit{job="kedge", role="replica", instance="r1"}
        values: 1+0x60
      - series: kedge_archive_failing{job="kedge", role="replica", instance="r1"}
        values: 0 1 0 0 1 0+0x55
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - labels: '{alertname="KedgeArchiveLags"}'
            value: 1
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: []

  - name: the leader has lost its majority, and still says that it leads
    interval: 1m
    input_series:
      - series: kedge_leader{job="kedge", role="replica", instance="r1"}
        values: 1+0x60
      - series: kedge_open{job="kedge", role="replica", instance="r1"}
        values: 1+0x60
      - series: kedge_can_commit{job="kedge", role="replica", instance="r1"}
        values: 0+0x60
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 45m
        exp_samples:
          - labels: '{alertname="KedgeServiceClosed"}'
            value: 1

  - name: a spare that lags makes up for no missing replica
    interval: 1m
    input_series:
      - series: kedge_can_commit{job="kedge", role="replica", instance="r1"}
        values: 1+0x60
      - series: kedge_voters{job="kedge", role="replica", instance="r1"}
        values: 3+0x60
      - series: kedge_epoch{job="kedge", role="replica", instance="r1"}
        values: 2+0x60
      - series: kedge_open{job="kedge", role="replica", instance="r1"}
        values: 1+0x60
      - series: kedge_open{job="kedge", role="replica", instance="r2"}
        values: 1+0x60
      - series: kedge_open{job="kedge", role="replica", instance="s1"}
        values: 1+0x60
      - series: kedge_spare{job="kedge", role="replica", instance="s1"}
        values: 1+0x60
      - series: kedge_epoch{job="kedge", role="replica", instance="s1"}
        values: 1+0x60
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 45m
        exp_samples:
          - labels: '{alertname="KedgeTooFewDisksToRecover"}'
            value: 1
          - labels: '{alertname="KedgeSpareIsNotWarm"}'
            value: 1

  - name: one keeper down raises nothing, but trouble with two does
    interval: 1m
    input_series:
      - series: kedge_can_commit{job="kedge", role="replica", instance="r1"}
        values: 1+0x60
      - series: kedge_keepers_needed{job="kedge", role="replica", instance="r1"}
        values: 3+0x60
      - series: kedge_keepers_working{job="kedge", role="replica", instance="r1"}
        values: 4+0x15 3+0x44
      - series: kedge_keepers_ahead{job="kedge", role="replica", instance="r1"}
        values: 0+0x15 1+0x44
      - series: kedge_recovery_due{job="kedge", role="replica", instance="r1"}
        values: 0+0x15 1+0x44
      - series: kedge_keeper_fenced{job="kedge", role="keeper", instance="k1"}
        values: 0+0x15 1+0x44
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 14m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 55m
        exp_samples:
          - labels: '{alertname="KedgeNoKeeperToSpare"}'
            value: 1
          - labels: '{alertname="KedgeKeeperIsFenced"}'
            value: 1
          - labels: '{alertname="KedgeKeeperIsAhead"}'
            value: 1
          - labels: '{alertname="KedgeRecoveryIsDue"}'
            value: 1

  - name: a recovery that nobody attended pages once, until the service is whole
    interval: 1m
    input_series:
      - series: kedge_can_commit{job="kedge", role="replica", instance="s1"}
        values: 1+0x60
      - series: kedge_archive_failing{job="kedge", role="replica", instance="s1"}
        values: 0+0x60
      - series: kedge_below_strength{job="kedge", role="replica", instance="s1"}
        values: 1+0x29 0+0x30
      - series: kedge_alarms{job="kedge", role="replica", instance="s1"}
        values: 1+0x29 0+0x30
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - labels: '{alertname="KedgeBelowFullStrength"}'
            value: 1
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 32m
        exp_samples: []

  - name: a service that pays is not ready for a disaster
    interval: 1m
    input_series:
      - series: kedge_can_commit{job="kedge", role="replica", instance="r1"}
        values: 1+0x60
      - series: kedge_history_complete{job="kedge", role="replica", instance="r1"}
        values: 1+0x60
      - series: kedge_keepers_needed{job="kedge", role="replica", instance="r1"}
        values: 3+0x60
      - series: kedge_keepers_complete{job="kedge", role="replica", instance="r1"}
        values: 2+0x60
      - series: kedge_cannot_recover{job="kedge", role="replica", instance="r1"}
        values: 1+0x60
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 45m
        exp_samples:
          - labels: '{alertname="KedgeKeepersLackHistory"}'
            value: 1
          - labels: '{alertname="KedgeCannotRecoverByItself"}'
            value: 1
