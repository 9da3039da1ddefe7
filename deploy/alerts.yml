# Alerts for one Kedge service, scraped as in prometheus.yml. Each gives its next step.
groups:
  - name: kedge
    rules:
      - alert: KedgeServiceClosed
        # A leader that has lost its majority still says that it leads, and is open.
        expr: absent(kedge_can_commit{job="kedge", role!="mirror"} == 1)
        for: 30s
        labels:
          severity: page
        annotations:
          summary: No replica can commit a payment.
          action: Run `kedge status`. If payments flow, check that `kedge follow` has given Prometheus the newest service.pem.

      - alert: KedgeBelowFullStrength
        expr: max(kedge_below_strength{job="kedge"}) == 1
        for: 1m
        labels:
          severity: page
        annotations:
          summary: The service has recovered by itself. It lacks replicas or spares, and may not survive another disaster.
          action: Run `kedge status`. Start or replace the lost machines, and run `kedge apply`.

      - alert: KedgeTooFewDisksToRecover
        # A restart or recovery without an operator's word needs one more than a majority, or all.
        expr: >
          sum({__name__=~"kedge_(open|refilling)", job="kedge", role="replica"} unless on(instance) kedge_spare == 1) < floor(max(kedge_voters{job="kedge"}) / 2) + 2
          and sum({__name__=~"kedge_(open|refilling)", job="kedge", role="replica"} unless on(instance) kedge_spare == 1) < max(kedge_voters{job="kedge"})
        for: 2m
        labels:
          severity: page
        annotations:
          summary: Only {{ $value }} replicas are open, so the service could not restart by itself.
          action: Restart or replace the missing replicas.

      - alert: KedgeNoKeeperToSpare
        # Only the leader gives these.
        expr: kedge_keepers_working{job="kedge"} <= kedge_keepers_needed{job="kedge"}
        for: 2m
        labels:
          severity: page
        annotations:
          summary: Only {{ $value }} keepers work, so payments stop if one more fails or restarts.
          action: Run `kedge status`, and call whoever administers the others. Restart none that works.

      - alert: KedgeKeepersLackHistory
        # Nobody can have what is gone for good, so this needs a leader that has it all.
        expr: >
          kedge_keepers_complete{job="kedge"} < kedge_keepers_needed{job="kedge"}
          and kedge_history_complete{job="kedge"} == 1
        for: 2m
        labels:
          severity: page
        annotations:
          summary: Only {{ $value }} keepers work and hold the whole ledger, so a disaster could take part of it.
          action: Run `kedge status`. Empty or remove no keeper, and keep every other copy.

      - alert: KedgeCannotRecoverByItself
        expr: max(kedge_cannot_recover{job="kedge"}) == 1
        for: 5m
        labels:
          severity: page
        annotations:
          summary: The service is set to recover by itself, and could not if its replicas were lost now.
          action: Run `kedge status`, which says what a recovery would lack.

      - alert: KedgeKeeperIsFenced
        expr: kedge_keeper_fenced{job="kedge"} == 1
        for: 5m
        labels:
          severity: page
        annotations:
          summary: "A recovery has fenced the keeper {{ $labels.instance }}, and has not finished. The fence spreads as keepers restart."
          action: Find out who began that recovery. Finish it, or run one.

      - alert: KedgeKeeperIsAhead
        expr: kedge_keepers_ahead{job="kedge"} > 0
        for: 1m
        labels:
          severity: page
        annotations:
          summary: "{{ $value }} keepers hold transactions that the replicas lack, as after a rollback or a clone."
          action: Run `kedge status`, then `kedge recover --dry-run`.

      - alert: KedgeRecoveryIsDue
        expr: max(kedge_recovery_due{job="kedge", role="replica"}) == 1
        for: 30m
        labels:
          severity: ticket
        annotations:
          summary: Keys that the certificate still trusts could lead banks away.
          action: Run `kedge status` for the reason, and recover at a quiet time.

      - alert: KedgeNodeNotOpen
        expr: up{job="kedge"} == 0 or kedge_open{job="kedge"} == 0
        for: 10m
        labels:
          severity: ticket
        annotations:
          summary: "{{ $labels.instance }} is down, or has not caught up."
          action: Run `kedge status`, and read that node's log.

      - alert: KedgeSpareIsNotWarm
        # A minute of payments at 30,000 a second. A spare that is down raises KedgeNodeNotOpen.
        expr: >
          kedge_spare{job="kedge"} == 1 and on(instance) (
            kedge_history_complete{job="kedge"} == 0
            or kedge_commit_seqno{job="kedge"} < scalar(max(kedge_commit_seqno{job="kedge"})) - 1800000
            or kedge_epoch{job="kedge"} < scalar(max(kedge_epoch{job="kedge"}))
          )
        for: 10m
        labels:
          severity: ticket
        annotations:
          summary: "The spare {{ $labels.instance }} is behind, or lacks history, so a recovery onto it would be slow."
          action: Run `kedge status`, and read that node's log.

      - alert: KedgeNoSnapshotVerifies
        # The seqno is twice the default snapshot_every: a younger ledger may have no snapshot yet.
        expr: >
          max(kedge_snapshot_seqno{job="kedge", role="replica"}) == 0
          and max(kedge_commit_seqno{job="kedge"}) > 400000
        for: 10m
        labels:
          severity: page
        annotations:
          summary: No replica holds a snapshot that verifies, so a recovery would replay in full.
          action: Run `kedge inspect` on a replica for each snapshot's verdict.

      - alert: KedgeSnapshotsLag
        # Ten times the default snapshot_every.
        expr: >
          kedge_commit_seqno{job="kedge", role="replica"}
          - kedge_snapshot_seqno{job="kedge", role="replica"} > 2000000
        for: 10m
        labels:
          severity: ticket
        annotations:
          summary: "{{ $labels.instance }} has stopped taking snapshots."
          action: Check its free space and its log.

      - alert: KedgeHistoryHasTooFewCopies
        expr: >
          sum(kedge_history_complete{job="kedge", role="replica"} unless on(instance) kedge_spare == 1)
          < floor(max(kedge_voters{job="kedge"}) / 2) + 1
        for: 30m
        labels:
          severity: page
        annotations:
          summary: Only {{ $value }} replicas hold the whole ledger, on their disk or in the archive.
          action: Check the archive, and replace no disk until history is complete again.

      - alert: KedgeArchiveFails
        expr: kedge_archive_failing{job="kedge"} == 1
        for: 2m
        labels:
          severity: page
        annotations:
          summary: "{{ $labels.instance }} cannot use the archive, has none set, or shares it with another history."
          action: Read `alarms` in `kedge status --json`, which says which, and what to do.

      - alert: KedgeArchiveLags
        # A slow archive is late only now and then. The count is for history that is still unverified.
        expr: >-
          max(max_over_time(kedge_archive_failing{job="kedge", role="replica"}[10m])) == 1
          or min(min_over_time(kedge_unarchived{job="kedge", role="replica"}[30m])) > 1800000
        labels:
          severity: ticket
        annotations:
          summary: Payments have lately waited over 15 s for the archive, or much history is not known to be there.
          action: Unless a new archive is being filled or verified, look for a slow link to it.

      - alert: KedgeReplicaFoundAFault
        # A failing archive and a want of strength are alarms too, and have their own alerts.
        expr: kedge_alarms{job="kedge"} > 0 unless kedge_alarms{job="kedge"} == kedge_archive_failing{job="kedge"} + kedge_below_strength{job="kedge"}
        labels:
          severity: ticket
        annotations:
          summary: "{{ $labels.instance }} found a fault in its memory, its disk, its clock or the archive."
          action: Read `alarms` in `kedge status --json`.

      - alert: KedgeLeaderKeepsChanging
        expr: max(changes(kedge_term{job="kedge", role="replica"}[10m])) > 5
        labels:
          severity: ticket
        annotations:
          summary: The replicas keep electing leaders.
          action: Look for a slow disk or a lossy network between replicas.

      - alert: KedgeRefusesPayments
        expr: >
          sum(rate(kedge_request_seconds_count{job="kedge", route="/v1/payments", status=~"5.."}[5m]))
          / sum(rate(kedge_request_seconds_count{job="kedge", route="/v1/payments"}[5m])) > 0.05
        for: 5m
        labels:
          severity: page
        annotations:
          summary: More than 5% of payment requests are refused or get no answer.
          action: Look for overload, or for a bank that sends more than its share.
