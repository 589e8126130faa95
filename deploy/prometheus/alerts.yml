# Prometheus alerting rules for one pool. docs/metrics.md lists the metrics.
groups:
  - name: mergepool
    rules:
      - alert: MergepoolNoActiveScheduler
        expr: absent(mergepool_scheduler_active == 1)
        for: 30s
        labels:
          severity: critical
        annotations:
          summary: No scheduler is active, so no merge starts. Check the schedulers and their access to the bucket.

      - alert: MergepoolNoStandbyScheduler
        expr: count(mergepool_scheduler_active) < 2
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: Only one scheduler is running. Start a standby.

      - alert: MergepoolExecutorsMissing
        expr: mergepool_scheduler_executors < 0.8 * mergepool_scheduler_desired_executors
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: The pool has under 80% of its desired executors. Check the provider and the executors' logs.

      - alert: MergepoolTenantBelowFairShare
        expr: mergepool_tenant_below_share_seconds > 30
        labels:
          severity: warning
        annotations:
          summary: Tenant {{ $labels.tenant }} has been below its fair share for over 30 seconds.

      - alert: MergepoolBacklogNearBound
        expr: >-
          mergepool_backlog_rows / mergepool_admission_limit_rows > 0.8
          or mergepool_backlog_bytes / mergepool_admission_limit_bytes > 0.8
          or mergepool_backlog_files / mergepool_admission_limit_files > 0.8
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: The backlog of {{ $labels.instance }} is above 80% of its admission limit, at which writes are refused.

      - alert: MergepoolWritesRefused
        expr: increase(mergepool_refused_writes_total[1m]) > 0
        labels:
          severity: critical
        annotations:
          summary: '{{ $labels.instance }} refuses writes because its backlog is at the bound.'

      - alert: MergepoolShardUnreadable
        expr: mergepool_unreadable_shards > 0
        labels:
          severity: critical
        annotations:
          summary: '{{ $labels.instance }} cannot open a shard. Its log names the missing or damaged file.'

      - alert: MergepoolFileUnreadable
        expr: increase(mergepool_cache_failed_reads_total[5m]) > 0
        for: 10m
        labels:
          severity: critical
        annotations:
          summary: '{{ $labels.instance }} keeps reading a missing or damaged file. "mergepool table verify" names it.'

      - alert: MergepoolIndexesExceedCache
        expr: mergepool_cache_index_demand_bytes > mergepool_cache_capacity_bytes
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: 'The key indexes of {{ $labels.instance }} do not fit its disk cache.'

      - alert: MergepoolJobQuarantined
        expr: mergepool_quarantined_jobs > 0
        labels:
          severity: critical
        annotations:
          summary: '{{ $labels.instance }} has a quarantined job. "mergepool job list" shows the cause.'

      - alert: MergepoolStoreFailing
        expr: mergepool_store_failing_seconds{cause=~"transient|permanent"} > 10
        labels:
          severity: critical
        annotations:
          summary: '{{ $labels.instance }} cannot complete a store request. Its /health names the cause.'

      - alert: MergepoolStoreFull
        expr: mergepool_store_failing_seconds{cause="full"} > 0
        labels:
          severity: critical
        annotations:
          summary: '{{ $labels.instance }} cannot write because the store is full. Add space or drop a table.'

      - alert: MergepoolStoreThrottling
        expr: max_over_time(mergepool_store_failing_seconds{cause="throttled"}[2m]) > 0
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: '{{ $labels.instance }} is throttled by the store, which slows its writes.'

      - alert: MergepoolSecretRejected
        expr: increase(mergepool_rejected_secrets_total[2m]) > 0
        labels:
          severity: critical
        annotations:
          summary: '{{ $labels.instance }} refuses a caller that has another cluster secret.'
