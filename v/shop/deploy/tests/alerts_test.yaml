# For `promtool test rules`: the critical alerts fire when they should, and not on an idle cluster.
rule_files: [../helm/epochwright/files/alerts.yaml]
evaluation_interval: 10s
tests:
  - interval: 10s
    input_series:
      - { series: 'epochwright_epoch{cluster="stuck"}', values: 5+0x30 }
      - { series: 'epochwright_gateway_replies_total{cluster="stuck",outcome="retry"}', values: 0+9x30 }
      - { series: 'epochwright_epoch{cluster="idle"}', values: 5+0x30 }
      - { series: 'epochwright_gateway_replies_total{cluster="idle",outcome="retry"}', values: 9+0x30 }
      - { series: 'epochwright_worker_checkpoint_timestamp_seconds{cluster="idle"}', values: 0+0x30 }
      - { series: 'epochwright_worker_requests_total{cluster="idle",outcome="committed"}', values: 9+0x30 }
      - { series: 'epochwright_epoch{cluster="unsaved"}', values: 5+9x30 }
      - { series: 'epochwright_gateway_replies_total{cluster="unsaved",outcome="retry"}', values: 0+9x30 }
      - { series: 'epochwright_worker_checkpoint_timestamp_seconds{cluster="unsaved"}', values: 0+0x30 }
      - { series: 'epochwright_worker_requests_total{cluster="unsaved",outcome="committed"}', values: 0+99x30 }
      - { series: 'epochwright_backup_lag_seconds{cluster="idle"}', values: 4+0x30 }
      - { series: 'epochwright_backup_lag_seconds{cluster="unsaved"}', values: 0+10x30 }
    promql_expr_test:
      - expr: count by (alertname, cluster) (ALERTS{severity="critical",alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - { labels: '{alertname="EpochwrightNotCommitting",cluster="stuck"}', value: 1 }
          - { labels: '{alertname="EpochwrightCheckpointsStalled",cluster="unsaved"}', value: 1 }
          - { labels: '{alertname="EpochwrightBackupBehind",cluster="unsaved"}', value: 1 }
