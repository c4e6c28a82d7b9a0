# Prometheus alert rules. Every target needs a label `cluster` that names its Epochwright cluster.
groups:
  - name: epochwright
    rules:
      - alert: EpochwrightNotCommitting
        expr: >-
          sum by (cluster) (rate(epochwright_gateway_replies_total{cluster!="",outcome="retry"}[1m])) > 0
          unless max by (cluster) (changes(epochwright_epoch{cluster!=""}[1m])) > 0
        labels: { severity: critical }
        annotations:
          summary: "Calls get `retry`, and no epoch has committed for a minute. Check the log, and then the coordinators' logs."
      - alert: EpochwrightCallsRefused
        expr: >-
          sum by (cluster) (rate(epochwright_gateway_replies_total{cluster!="",outcome="retry"}[1m]))
          > 0.01 * sum by (cluster) (rate(epochwright_gateway_replies_total{cluster!=""}[1m]))
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Over 1% of replies are `retry`. The cluster is overloaded, or part of it is down."
      - alert: EpochwrightTimeStandsStill
        expr: >-
          max by (cluster) (epochwright_time_stands_still{cluster!=""}) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Timers wait, and calls that need the time get `retry`, because the clocks are in doubt. `status` says what to do."
      - alert: EpochwrightThrottling
        expr: >-
          max by (cluster) (epochwright_gateway_throttled_flows{cluster!=""}) > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "A function or an entity gets more calls than the cluster can run."
      - alert: EpochwrightCheckpointsStalled
        expr: >-
          time() - max by (cluster) (epochwright_worker_checkpoint_timestamp_seconds{cluster!=""}) > 60
          and sum by (cluster) (rate(epochwright_worker_requests_total{cluster!="",outcome="committed"}[1m])) > 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Calls commit, but no checkpoint is stored. The store is slow or down."
      - alert: EpochwrightUnsavedWrites
        expr: >-
          epochwright_worker_unsaved_bytes{cluster!=""} > clamp_max(epochwright_worker_memory_limit_bytes{cluster!=""} / 24, 512 * 1024 * 1024)
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "A worker has used half of its allowance for unsaved writes. At the full allowance, calls are refused."
      - alert: EpochwrightWorkerNotMember
        expr: >-
          count by (cluster) (epochwright_worker_view{cluster!=""}) > max by (cluster) (epochwright_members{cluster!=""})
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "A running worker is not a member of the cluster. The coordinators' logs say why."
      - alert: EpochwrightFrequentFailovers
        expr: >-
          max by (cluster) (changes(epochwright_home_view{cluster!=""}[10m])) > 6
        labels: { severity: warning }
        annotations:
          summary: "The workers keep changing, and each change pauses calls."
      - alert: EpochwrightMemoryShort
        expr: >-
          epochwright_worker_memory_bytes{cluster!=""} > 0.75 * epochwright_worker_memory_limit_bytes{cluster!=""}
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "A worker has used 75% of its memory limit. At 85%, new calls are refused."
      - alert: EpochwrightWorkerBusy
        expr: >-
          epochwright_worker_busy{cluster!=""} > 0.6
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "A worker is close to saturation. Add workers, unless it is the only busy one."
      - alert: EpochwrightMachineSlow
        expr: >-
          avg_over_time(epochwright_worker_lost_time{cluster!=""}[5m]) > 0.15
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "A worker's machine often keeps it from running. Look for a CPU limit, other processes or other tenants."
      - alert: EpochwrightLogSlow
        expr: >-
          sum by (cluster) (rate(epochwright_worker_confirm_seconds_sum{cluster!=""}[2m]))
          / sum by (cluster) (rate(epochwright_worker_confirm_seconds_count{cluster!=""}[2m])) > 0.03
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Appends to the log are slow, often because of its disks."
      - alert: EpochwrightValuesSlow
        expr: >-
          sum by (cluster) (rate(epochwright_worker_value_fetch_seconds_sum{cluster!=""}[2m]))
          / sum by (cluster) (rate(epochwright_worker_value_fetch_seconds_count{cluster!=""}[2m])) > 0.05
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The store is slow, and so are calls that read large values from it."
      - alert: EpochwrightTimersFailing
        expr: >-
          sum by (cluster) (increase(epochwright_worker_timers_total{cluster!="", outcome="aborted"}[10m])) > 0
        labels: { severity: warning }
        annotations:
          summary: "Timers have aborted. The topic `failed_timers` says which, and why."
      - alert: EpochwrightTimersLate
        expr: >-
          max by (cluster) (epochwright_worker_timer_overdue_seconds{cluster!=""}) > 30
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Timers fall due faster than they can run, or their events cannot be published."
      - alert: EpochwrightEventsBlocked
        expr: >-
          max by (cluster) (epochwright_worker_blocked_topics{cluster!=""}) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The log does not take a topic's events, so calls that emit to it get `retry`."
      - alert: EpochwrightTimersLate
        expr: >-
          max by (cluster) (epochwright_worker_timer_overdue_seconds{cluster!=""}) > 10
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Timers fall due faster than they can run, or their events cannot be published."
      - alert: EpochwrightTimersFailed
        expr: >-
          sum by (cluster) (increase(epochwright_worker_timers_total{cluster!="",outcome="aborted"}[10m])) > 0
        labels: { severity: warning }
        annotations:
          summary: "A timer has aborted, and will not be tried again. The topic `failed_timers` says which."
      - alert: EpochwrightActionsStuck
        expr: >-
          max by (cluster, action) (epochwright_runner_actions{cluster!="",state="stuck"}) > 0
        labels: { severity: warning }
        annotations:
          summary: "An action waits for an operator, and may have had its effect. See `actions list --stuck`."
      - alert: EpochwrightActionsLate
        expr: >-
          max by (cluster, action) (epochwright_runner_overdue_seconds{cluster!=""}) > 60
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Actions wait for their turn, usually because their provider is slow or down."
      - alert: EpochwrightBackupBehind
        expr: >-
          min by (cluster) (epochwright_backup_lag_seconds{cluster!=""}) > 10
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "A restore would lose over 10 s of calls. The log of `backup --follow` says why."
      - alert: EpochwrightBackupFailing
        expr: >-
          sum by (cluster) (increase(epochwright_backup_failures_total{cluster!=""}[15m])) > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "`backup --follow` keeps failing to take, check or remove backups. Its log says which."
      - alert: EpochwrightStoreDamaged
        expr: >-
          sum by (cluster) (rate(epochwright_worker_store_damage_total{cluster!=""}[2m])) > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "An object in the store is missing or damaged. The workers' logs name it."
      - alert: EpochwrightNotDeterministic
        expr: >-
          sum by (cluster, function) (epochwright_worker_diverged_total{cluster!=""}) > 0
        labels: { severity: warning }
        annotations:
          summary: "A function gave different results in two runs, so its calls conflict more often."
