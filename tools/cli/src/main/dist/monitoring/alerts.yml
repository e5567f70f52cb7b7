# Prometheus rules for the scrape job "branchgraph".
groups:
  - name: branchgraph
    rules:
      - alert: BranchgraphNodeDown
        expr: up{job="branchgraph"} == 0 or branchgraph_ready == 0
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} does not serve."

      - alert: BranchgraphShardWithoutLeader
        expr: sum by (job) (branchgraph_shards_without_leader) > 0
        for: 2m
        labels:
          severity: critical
        annotations:
          summary: "A replica has no leader or no state. `branchgraph status` names its shard."

      - alert: BranchgraphShardShortOfReplicas
        expr: sum by (job) (branchgraph_shards_short_of_replicas) > 0
        for: 30m
        labels:
          severity: warning
        annotations:
          summary: "A replica has been missing or behind for half an hour."

      - alert: BranchgraphWeakReadsLag
        expr: branchgraph_lag_seconds > 5
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: "A replica on {{ $labels.instance }} is over 5 s behind."

      - alert: BranchgraphRequestsRefused
        expr: sum by (job) (rate(branchgraph_problems_total{code="UNAVAILABLE"}[5m])) > 0.01 * sum by (job) (rate(branchgraph_requests_total[5m]))
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "Over 1% of requests end in Unavailable. `branchgraph usage` shows who loads the cluster."

      - alert: BranchgraphSlowCommits
        expr: histogram_quantile(0.99, sum by (job, le) (rate(branchgraph_request_seconds_bucket{operation="commit"}[5m]))) > 1
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "One commit in a hundred takes over a second. See `branchgraph slow`."

      - alert: BranchgraphDiskFull
        expr: branchgraph_disk_spare_bytes <= 0
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} has no room for commits."

      - alert: BranchgraphDiskFilling
        expr: predict_linear(branchgraph_disk_spare_bytes[1h], 6 * 3600) < 0
        for: 30m
        labels:
          severity: warning
        annotations:
          summary: "At this rate the disk of {{ $labels.instance }} is full within 6 hours."

      - alert: BranchgraphJobFailing
        expr: branchgraph_failing_jobs > 0
        for: 15m
        labels:
          severity: warning
        annotations:
          summary: "A background job on {{ $labels.instance }} keeps failing. `branchgraph status` names it."

      - alert: BranchgraphCollectionOverdue
        expr: min by (job) (branchgraph_pass_age_seconds) > 2 * 86400
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "No collection pass has ended for two days."

      - alert: BranchgraphSyncNotSent
        expr: min by (job) (branchgraph_sync_sent_age_seconds) > 36 * 3600
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "No sync has left this cluster for 36 hours."

      - alert: BranchgraphSyncNotReceived
        expr: min by (job) (branchgraph_sync_received_age_seconds) > 36 * 3600
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: "No mirror has advanced for 36 hours."
