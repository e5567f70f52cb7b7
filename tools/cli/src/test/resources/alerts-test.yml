# For `promtool test rules`: all is well for an hour, and then everything goes wrong.
rule_files:
  - ../../main/dist/monitoring/alerts.yml

tests:
  - interval: 1m
    input_series:
      - series: up{job="branchgraph"}
        values: 1x59 0x60
      - series: branchgraph_shards_without_leader{job="branchgraph"}
        values: 0+0x59 1x60
      - series: branchgraph_shards_short_of_replicas{job="branchgraph"}
        values: 0+0x59 1x60
      - series: branchgraph_lag_seconds{job="branchgraph"}
        values: 1x59 9x60
      - series: branchgraph_requests_total{job="branchgraph"}
        values: 0+1000x120
      - series: branchgraph_problems_total{job="branchgraph", code="UNAVAILABLE"}
        values: 0+0x59 0+50x60
      - series: branchgraph_request_seconds_bucket{job="branchgraph", operation="commit", le="0.1"}
        values: 0+100x59 5900x60
      - series: branchgraph_request_seconds_bucket{job="branchgraph", operation="commit", le="5"}
        values: 0+100x120
      - series: branchgraph_request_seconds_bucket{job="branchgraph", operation="commit", le="+Inf"}
        values: 0+100x120
      - series: branchgraph_disk_spare_bytes{job="branchgraph"}
        values: 500x59 500-10x60
      - series: branchgraph_failing_jobs{job="branchgraph"}
        values: 0+0x59 1x60
      - series: branchgraph_pass_age_seconds{job="branchgraph"}
        values: 60x59 200000x60
      - series: branchgraph_sync_sent_age_seconds{job="branchgraph"}
        values: 60x59 200000x60
      - series: branchgraph_sync_received_age_seconds{job="branchgraph"}
        values: 60x59 200000x60
    promql_expr_test:
      - expr: ALERTS
        eval_time: 55m
        exp_samples: []
      - expr: count(ALERTS{alertstate="firing"})
        eval_time: 118m
        exp_samples:
          - value: 12
