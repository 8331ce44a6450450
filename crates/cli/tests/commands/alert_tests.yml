# Tests of deploy/alerts.yml, for `promtool test rules`. Server b is stopped for maintenance, and server c fails at minute 30.
rule_files: [../../../../deploy/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="epochstore", instance="a"}', values: 1x60}
      - {series: 'up{job="epochstore", instance="b"}', values: 0x60}
      - {series: 'up{job="epochstore", instance="c"}', values: 1x29 0x30}
      - {series: 'epochstore_servers_down{job="epochstore", instance="a"}', values: 1x29 2x30}
      - {series: 'epochstore_maintenance_servers_down{job="epochstore", instance="a"}', values: 1x60}
      - {series: 'epochstore_maintenance_remaining_seconds{job="epochstore", instance="a"}', values: 3700-60x60}
      - {series: 'epochstore_spare_fragments_min{job="epochstore", instance="a"}', values: 0x60}
      - {series: 'epochstore_degraded_stripes{job="epochstore", instance="a"}', values: 5x29 9x30}
      - {series: 'epochstore_deferred_stripes{job="epochstore", instance="a"}', values: 5x60}
      - {series: 'epochstore_rebuilt_stripes_total{job="epochstore", instance="a"}', values: 0x60}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 29m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 55m
        exp_samples:
          - {labels: '{alertname="EpochstoreMaintenanceExpiring"}', value: 1}
          - {labels: '{alertname="EpochstoreNoRedundancyLeft"}', value: 1}
          - {labels: '{alertname="EpochstoreRebuildStalled"}', value: 1}
          - {labels: '{alertname="EpochstoreServerNotScraped"}', value: 2}
          - {labels: '{alertname="EpochstoreServersDown"}', value: 1}
