# Prometheus alert rules. They expect one scrape job per pool, with a name that starts with "epochstore".
groups:
  - name: epochstore
    rules:
      - alert: EpochstoreGroupsNotServed
        expr: sum by (job) (epochstore_served_groups) < max by (job) (epochstore_pool_groups)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Some groups of {{ $labels.job }} have no leader that Prometheus can scrape. Run `epochstore status`."
      - alert: EpochstoreNoRedundancyLeft
        # A stop for maintenance alone is planned.
        expr: >-
          min by (job) (epochstore_spare_fragments_min
            unless (epochstore_deferred_stripes > 0 and epochstore_degraded_stripes == epochstore_deferred_stripes)) == 0
        labels: {severity: critical}
        annotations:
          summary: "A stripe of {{ $labels.job }} cannot lose another fragment. Do not stop another server."
      - alert: EpochstoreServersDown
        expr: max by (job) (epochstore_servers_down - epochstore_maintenance_servers_down) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} servers of {{ $labels.job }} are down. Repair or exclude them."
      - alert: EpochstoreMaintenanceExpiring
        expr: max by (job) (epochstore_maintenance_remaining_seconds and epochstore_maintenance_servers_down > 0) < 900
        labels: {severity: warning}
        annotations:
          summary: "The stopped servers of {{ $labels.job }} are rebuilt in {{ $value | humanizeDuration }}. Start them, or repeat `epochstore pool maintain`."
      - alert: EpochstoreDiskFailed
        expr: epochstore_target_failed == 1
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} runs without {{ $labels.directory }}. Replace the disk."
      - alert: EpochstoreServerNotScraped
        expr: >-
          up{job=~"epochstore.*"} == 0
          unless on (job) count by (job) (up == 0) <= max by (job) (epochstore_maintenance_servers_down)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not serve metrics."
      - alert: EpochstoreServerNotRegistered
        expr: epochstore_registered == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} runs but has not joined its pool. Read its log."
      - alert: EpochstoreRebuildStalled
        expr: >-
          sum by (job) (epochstore_degraded_stripes - epochstore_deferred_stripes) > 0
          and sum by (job) (rate(epochstore_rebuilt_stripes_total[10m])) == 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} stripes of {{ $labels.job }} are degraded, and none is being rebuilt."
      - alert: EpochstoreSpaceLow
        expr: epochstore_available_bytes / (epochstore_available_bytes + epochstore_used_bytes) < 0.15
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its space left."
      - alert: EpochstoreSlowServer
        expr: max by (job) (epochstore_servers_slow) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} servers of {{ $labels.job }} are slow. `epochstore status` has the evidence."
      - alert: EpochstoreSlowDisk
        expr: epochstore_target_slow > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.directory }} on {{ $labels.instance }} is slow, and gets no new fragments."
      - alert: EpochstoreCorruptFragments
        expr: increase(epochstore_corrupt_fragments_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} had corrupt fragments. Rebuild repairs them; check its disks."
      - alert: EpochstoreNoSpace
        expr: epochstore_full_targets > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses writes for lack of space. Delete data or extend the pool."
      - alert: EpochstoreQuotaNearlyFull
        expr: sum by (container) (epochstore_container_stored_bytes) >= 0.9 * max by (container) (epochstore_container_quota_bytes)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Container {{ $labels.container }} uses at least 90% of its quota."
      - alert: EpochstoreIndexMemoryShort
        expr: epochstore_index_memory_bytes / epochstore_index_memory_limit_bytes >= 0.9
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} uses {{ $value | humanizePercentage }} of its index memory, and refuses writes at 100%."
      - alert: EpochstoreCatalogNearlyFull
        expr: max by (job) (epochstore_catalog_usage_ratio) >= 0.9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A share of the catalog of {{ $labels.job }} is {{ $value | humanizePercentage }} full. See `epochstore status --json`."
      - alert: EpochstoreScrubOverdue
        expr: epochstore_scrub_age_seconds > 3 * 86400
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not completed a scrub for {{ $value | humanizeDuration }}. See its log."
      - alert: EpochstoreWrongClock
        expr: abs(epochstore_clock_offset_seconds) > 5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} differs from the pool's by {{ $value }} s."
