# For `promtool test rules`: alerts fire when they should, and not on an idle or a healthy cluster.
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
  # In "teams", two of three members stand by, and there is a handover each minute.
  - interval: 1m
    input_series:
      - { series: 'epochwright_members{cluster="teams"}', values: 3+0x15 }
      - { series: 'epochwright_workers{cluster="teams"}', values: 1+0x15 }
      - { series: 'epochwright_view{cluster="teams"}', values: 1+1x15 }
      - { series: 'epochwright_home_view{cluster="teams"}', values: 1+0x7 9+0x7 }
      - { series: 'epochwright_worker_view{cluster="teams",pod="a"}', values: 1+1x15 }
      - { series: 'epochwright_worker_view{cluster="teams",pod="b"}', values: 1+1x15 }
      - { series: 'epochwright_worker_view{cluster="teams",pod="c"}', values: 1+1x15 }
      - { series: 'epochwright_members{cluster="evicted"}', values: 2+0x15 }
      - { series: 'epochwright_workers{cluster="evicted"}', values: 2+0x15 }
      - { series: 'epochwright_view{cluster="evicted"}', values: 2+0x15 }
      - { series: 'epochwright_home_view{cluster="evicted"}', values: 2+0x15 }
      - { series: 'epochwright_worker_view{cluster="evicted",pod="a"}', values: 2+0x15 }
      - { series: 'epochwright_worker_view{cluster="evicted",pod="b"}', values: 2+0x15 }
      - { series: 'epochwright_worker_view{cluster="evicted",pod="c"}', values: 2+0x15 }
      - { series: 'epochwright_members{cluster="failing"}', values: 3+0x15 }
      - { series: 'epochwright_workers{cluster="failing"}', values: 3+0x15 }
      - { series: 'epochwright_view{cluster="failing"}', values: 1+1x15 }
      - { series: 'epochwright_home_view{cluster="failing"}', values: 1+1x15 }
    promql_expr_test:
      - expr: count by (alertname, cluster) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="EpochwrightWorkerNotMember",cluster="evicted"}', value: 1 }
          - { labels: '{alertname="EpochwrightFrequentFailovers",cluster="failing"}', value: 1 }
