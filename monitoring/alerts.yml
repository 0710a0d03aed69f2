# Prometheus alert rules for Driftwood. List this file under `rule_files`.
# They take each cluster to be one job, whose name begins with "driftwood".
groups:
  - name: driftwood
    rules:
      - alert: DriftwoodNodeDown
        expr: up{job=~"driftwood.*"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Restart it, or run `driftwood recover --gone` if it is gone for good."

      - alert: DriftwoodNodeNeedsOperator
        expr: driftwood_healthy == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} needs an operator. Its /health says why."

      - alert: DriftwoodNoCoordinator
        expr: group by (job) (up{job=~"driftwood.*"}) unless group by (job) (driftwood_cluster_problems)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.job }} has no coordinator, so no program can connect. Run `driftwood status`."

      - alert: DriftwoodShardWithoutLeader
        expr: max by (job, group) (driftwood_member_leading{group!="0"}) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.group }} has no leader, so calls on its objects are refused. Run `driftwood status`."

      - alert: DriftwoodGroupShortOfCopies
        expr: sum by (job, group) (driftwood_member_voting) < 3
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Group {{ $labels.group }} has fewer than three voters, so one more failure would stop it."

      - alert: DriftwoodClusterProblems
        expr: max by (job) (driftwood_cluster_problems) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "`driftwood status` lists {{ $value }} problems of {{ $labels.job }}."

      # Only the coordinator gives this counter, so it passes from node to node.
      - alert: DriftwoodCollectionStalled
        expr: max by (job) (driftwood_cycles_full_total) == max by (job) (driftwood_cycles_full_total offset 1h)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "No full cycle has ended for an hour, so old garbage stays. `driftwood status` says who is missing."

      - alert: DriftwoodRoomRunningOut
        expr: max by (job, cause) (driftwood_shortage_shards) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards are running out of room ({{ $labels.cause }}). `driftwood status` says what would help."

      - alert: DriftwoodDiskFilling
        expr: driftwood_disk_state_bytes / driftwood_disk_state_limit_bytes > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} holds {{ $value | humanizePercentage }} of the objects that its disk has room for."

      - alert: DriftwoodCertificateExpiring
        expr: min by (job, certificate) (driftwood_certificate_left_seconds) < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.certificate }}'s certificate has {{ $value | humanizeDuration }} left. Replace the certificates."

      - alert: DriftwoodCredentialsNotLoaded
        expr: driftwood_credentials_loaded == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} can't use its files of credentials, and keeps the earlier ones. Mend them before it restarts."

      # Fit the next three limits to your disks and your network.
      - alert: DriftwoodContention
        expr: sum by (job) (rate(driftwood_attempts_lost_total[5m])) > 5 + 2 / 3 * sum by (job) (rate(driftwood_attempts_committed_total[5m]))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Over 40% of transactions' attempts lose, {{ $value | humanize }} a second. Run `driftwood top`."

      - alert: DriftwoodSlowRequests
        expr: histogram_quantile(0.99, sum by (job, group, kind, le) (rate(driftwood_shard_request_seconds_bucket[5m]))) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "One {{ $labels.kind }} in a hundred takes over {{ $value | humanizeDuration }} on shard {{ $labels.group }}."

      - alert: DriftwoodSlowDisk
        expr: histogram_quantile(0.99, sum by (job, instance, le) (rate(driftwood_log_sync_seconds_bucket[5m]))) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "One sync in a hundred takes over {{ $value | humanizeDuration }} on {{ $labels.instance }}."

      - alert: DriftwoodSlowTurns
        expr: rate(driftwood_slow_turns_total[5m]) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is short of processor time."
