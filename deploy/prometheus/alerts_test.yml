# For "promtool test rules". Each series is healthy for 5 minutes and then faulty.
rule_files: [alerts.yml]
evaluation_interval: 30s
tests:
  - interval: 30s
    input_series:
      - {series: 'mergepool_scheduler_active{instance="a"}', values: 1x9 0x20}
    alert_rule_test:
      - {alertname: MergepoolNoActiveScheduler, eval_time: 4m}
      - alertname: MergepoolNoActiveScheduler
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: No scheduler is active, so no merge starts. Check the schedulers and their access to the bucket.
  - interval: 30s
    input_series:
      - {series: 'mergepool_scheduler_active{instance="a"}', values: 1x30}
      - {series: 'mergepool_scheduler_active{instance="b"}', values: 0x9 stale}
    alert_rule_test:
      - {alertname: MergepoolNoStandbyScheduler, eval_time: 4m}
      - alertname: MergepoolNoStandbyScheduler
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: Only one scheduler is running. Start a standby.
  - interval: 30s
    input_series:
      - {series: 'mergepool_scheduler_executors', values: 10x30}
      - {series: 'mergepool_scheduler_desired_executors', values: 11x9 20x20}
    alert_rule_test:
      - {alertname: MergepoolExecutorsMissing, eval_time: 4m}
      - alertname: MergepoolExecutorsMissing
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: The pool has under 80% of its desired executors. Check the provider and the executors' logs.
  - interval: 30s
    input_series:
      - {series: 'mergepool_tenant_below_share_seconds{tenant="shop"}', values: 3x9 45x20}
    alert_rule_test:
      - {alertname: MergepoolTenantBelowFairShare, eval_time: 4m}
      - alertname: MergepoolTenantBelowFairShare
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, tenant: shop}
            exp_annotations:
              summary: Tenant shop has been below its fair share for over 30 seconds.
  - interval: 30s
    input_series:
      - {series: 'mergepool_backlog_files{instance="node-1"}', values: 50x9 90x20}
      - {series: 'mergepool_admission_limit_files{instance="node-1"}', values: 100x30}
    alert_rule_test:
      - {alertname: MergepoolBacklogNearBound, eval_time: 4m}
      - alertname: MergepoolBacklogNearBound
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, instance: node-1}
            exp_annotations:
              summary: The backlog of node-1 is above 80% of its admission limit, at which writes are refused.
  - interval: 30s
    input_series:
      - {series: 'mergepool_refused_writes_total{instance="node-1"}', values: 4x9 5+1x20}
    alert_rule_test:
      - {alertname: MergepoolWritesRefused, eval_time: 4m}
      - alertname: MergepoolWritesRefused
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: critical, instance: node-1}
            exp_annotations:
              summary: 'node-1 refuses writes because its backlog is at the bound.'
  - interval: 30s
    input_series:
      - {series: 'mergepool_quarantined_jobs{instance="node-1"}', values: 0x9 1x20}
    alert_rule_test:
      - {alertname: MergepoolJobQuarantined, eval_time: 4m}
      - alertname: MergepoolJobQuarantined
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: critical, instance: node-1}
            exp_annotations:
              summary: 'node-1 has a quarantined job. "mergepool job list" shows the cause.'

  - interval: 1m
    input_series:
      - {series: 'mergepool_unreadable_shards{instance="node-1"}', values: 0x9 1x20}
      - {series: 'mergepool_cache_index_demand_bytes{instance="node-1"}', values: 90+2x30}
      - {series: 'mergepool_cache_capacity_bytes{instance="node-1"}', values: 100x30}
    alert_rule_test:
      - {alertname: MergepoolShardUnreadable, eval_time: 4m}
      - {alertname: MergepoolIndexesExceedCache, eval_time: 14m}
      - alertname: MergepoolShardUnreadable
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: critical, instance: node-1}
            exp_annotations:
              summary: 'node-1 cannot open a shard. Its log names the missing or damaged file.'
      - alertname: MergepoolIndexesExceedCache
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, instance: node-1}
            exp_annotations:
              summary: 'The key indexes of node-1 do not fit its disk cache.'
  - interval: 30s
    input_series:
      - {series: 'mergepool_store_failing_seconds{instance="a", cause="transient"}', values: 0x9 30+30x20}
    alert_rule_test:
      - {alertname: MergepoolStoreFailing, eval_time: 4m}
      - alertname: MergepoolStoreFailing
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a, cause: transient}
            exp_annotations:
              summary: a cannot complete a store request. Its /health names the cause.
  - interval: 30s
    input_series:
      - {series: 'mergepool_store_failing_seconds{instance="a", cause="full"}', values: 0x9 30+30x20}
    alert_rule_test:
      - {alertname: MergepoolStoreFull, eval_time: 4m}
      - alertname: MergepoolStoreFull
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a, cause: full}
            exp_annotations:
              summary: a cannot write because the store is full. Add space or drop a table.
  - interval: 30s
    input_series:
      - {series: 'mergepool_store_failing_seconds{instance="a", cause="throttled"}', values: 0x9 1x20}
    alert_rule_test:
      - {alertname: MergepoolStoreThrottling, eval_time: 4m}
      - alertname: MergepoolStoreThrottling
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, cause: throttled}
            exp_annotations:
              summary: a is throttled by the store, which slows its writes.
  - interval: 30s
    input_series:
      - {series: 'mergepool_rejected_secrets_total{instance="a"}', values: 0x9 1+1x20}
    alert_rule_test:
      - {alertname: MergepoolSecretRejected, eval_time: 4m}
      - alertname: MergepoolSecretRejected
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations:
              summary: a refuses a caller that has another cluster secret.

  - interval: 1m
    input_series:
      - {series: 'mergepool_cache_failed_reads_total{instance="node-1"}', values: 0x4 1x24 2+1x20}
    alert_rule_test:
      - {alertname: MergepoolFileUnreadable, eval_time: 16m}
      - alertname: MergepoolFileUnreadable
        eval_time: 45m
        exp_alerts:
          - exp_labels: {severity: critical, instance: node-1}
            exp_annotations:
              summary: 'node-1 keeps reading a missing or damaged file. "mergepool table verify" names it.'
