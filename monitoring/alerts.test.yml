# `promtool test rules alerts.test.yml`. Each check names all the alerts that fire at that moment.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: a burst of pressure is no alarm, ten minutes are, and a failover restarts no clock
    interval: 1m
    input_series:
      - {series: 'shoal_backlog_pressure{job="shoal", instance="server-0"}', values: 0 0.4x3 0x9 0.3x5 stale}
      - {series: 'shoal_backlog_pressure{job="shoal", instance="server-1"}', values: _x21 0.3x6 1x2 0x5}
    promql_expr_test:
      - eval_time: 12m
        expr: &firing count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: []
      - eval_time: 23m
        expr: *firing
        exp_samples: []
      - eval_time: 26m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="ShoalWritersSlowed"}', value: 1}
      - eval_time: 29m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="ShoalWritersSlowed"}', value: 1}
          - {labels: '{alertname="ShoalWritersStopped"}', value: 1}
      - eval_time: 34m
        expr: *firing
        exp_samples: []
  - name: work that is stuck shows on a quiet cluster too
    interval: 1m
    input_series:
      - {series: 'shoal_backlog_age_seconds{job="shoal", instance="server-0", work="merging"}', values: 3+60x10}
    promql_expr_test:
      - eval_time: 4m
        expr: *firing
        exp_samples: []
      - eval_time: 7m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="ShoalBacklogOld"}', value: 1}
  - name: a few retries are usual, and every search refused is not
    interval: 1m
    input_series:
      - {series: 'shoal_node_search_seconds_count{job="shoal", instance="node-0"}', values: 0+1000x15 15000x15}
      - {series: 'shoal_node_search_retries_total{job="shoal", instance="node-0"}', values: 0+5x15 100+50x15}
    promql_expr_test:
      - eval_time: 14m
        expr: *firing
        exp_samples: []
      - eval_time: 30m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="ShoalSearchesRetried"}', value: 1}
  - name: a fence alerts for ten minutes, and a restart of the server does not
    interval: 1m
    input_series:
      - {series: 'shoal_fences_total{job="shoal", instance="server-0"}', values: 0x4 1x19 0x9}
    promql_expr_test:
      - eval_time: 4m
        expr: *firing
        exp_samples: []
      - eval_time: 6m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="ShoalNodeFenced"}', value: 1}
      - eval_time: 20m
        expr: *firing
        exp_samples: []
      - eval_time: 28m
        expr: *firing
        exp_samples: []
  - name: a node loses its lease for a moment, then for long, and then dies
    interval: 1m
    input_series:
      - {series: 'shoal_node_lease{job="shoal", instance="node-0"}', values: 1 0 1 1 0x3 stale}
      - {series: 'up{job="shoal", instance="node-0"}', values: 1x7 0x5}
      - {series: 'shoal_leader{job="shoal", instance="server-0"}', values: 1x15}
      - {series: 'up{job="other", instance="a"}', values: 0x15}
    promql_expr_test:
      - eval_time: 1m
        expr: *firing
        exp_samples: []
      - eval_time: 6m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="ShoalNodeWithoutLease"}', value: 1}
      - eval_time: 11m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="ShoalProcessDown"}', value: 1}
  - name: waiting out a lease is usual
    interval: 1m
    input_series:
      - {series: 'shoal_lock_wait_seconds{job="shoal", instance="server-0"}', values: 0 4 0 45}
    promql_expr_test:
      - eval_time: 1m
        expr: *firing
        exp_samples: []
      - eval_time: 3m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="ShoalLockStuck"}', value: 1}
  - name: no leader, whether the servers stand by or are all dead
    interval: 1m
    input_series:
      - {series: 'shoal_leader{job="shoal", instance="server-0"}', values: 1x2 0x3 stale}
      - {series: 'up{job="shoal", instance="server-0"}', values: 1x6 0x5}
    promql_expr_test:
      - eval_time: 2m
        expr: *firing
        exp_samples: []
      - eval_time: 5m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="ShoalNoLeader"}', value: 1}
      - eval_time: 11m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="ShoalNoLeader"}', value: 1}
          - {labels: '{alertname="ShoalProcessDown"}', value: 1}
  - name: the volume fills
    interval: 1m
    input_series:
      - {series: 'shoal_volume_size_bytes{job="shoal", instance="server-0"}', values: 1000x30}
      - {series: 'shoal_volume_free_bytes{job="shoal", instance="server-0"}', values: 110x9 90x9 0x9}
      - {series: 'shoal_space_refusals_total{job="shoal", instance="server-0"}', values: 0x19 7x9}
    promql_expr_test:
      - eval_time: 9m
        expr: *firing
        exp_samples: []
      - eval_time: 17m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="ShoalVolumeFilling"}', value: 1}
      - eval_time: 21m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="ShoalVolumeFilling"}', value: 1}
          - {labels: '{alertname="ShoalVolumeFull"}', value: 1}
  - name: a sparse volume outgrows what holds it
    interval: 1m
    input_series:
      - {series: 'shoal_store_host_size_bytes{job="shoal", instance="store-0"}', values: 1000x30}
      - {series: 'shoal_store_host_free_bytes{job="shoal", instance="store-0"}', values: 110x9 90x9}
    promql_expr_test:
      - eval_time: 9m
        expr: *firing
        exp_samples: []
      - eval_time: 17m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="ShoalStoreHostFilling"}', value: 1}
  - name: a disk is down
    interval: 1m
    input_series:
      - {series: 'shoal_disk_silent_seconds{job="shoal", instance="server-0", disk="a:1"}', values: 0x2 3 0 60+60x5}
    promql_expr_test:
      - eval_time: 3m
        expr: *firing
        exp_samples: []
      - eval_time: 6m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="ShoalDiskDown"}', value: 1}
  - name: damage
    interval: 1m
    input_series:
      - {series: 'shoal_damage_total{job="shoal", instance="server-0", kind="index"}', values: 0x4 1x9}
    promql_expr_test:
      - eval_time: 4m
        expr: *firing
        exp_samples: []
      - eval_time: 6m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="ShoalDamage"}', value: 1}
  - name: files held up, for as long as they are
    interval: 1m
    input_series:
      - {series: 'shoal_damaged_blocks{job="shoal", instance="server-0", state="waiting"}', values: 0x4 1x200 0x9}
      - {series: 'shoal_damaged_blocks{job="shoal", instance="server-0", state="given_up"}', values: 2x215}
    promql_expr_test:
      - eval_time: 4m
        expr: *firing
        exp_samples: []
      - eval_time: 200m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="ShoalFilesHeldUp"}', value: 1}
      - eval_time: 210m
        expr: *firing
        exp_samples: []
  - name: a takeover leaves a pair with no standby until the lost store is back
    interval: 1m
    input_series:
      - {series: 'shoal_store_needs_standby{job="shoal", instance="a"}', values: 1x4 stale _x4 0x5}
      - {series: 'shoal_store_standby_ready{job="shoal", instance="a"}', values: 0x4 stale _x4 1x5}
      - {series: 'shoal_store_needs_standby{job="shoal", instance="b"}', values: 0x4 1x10}
      - {series: 'shoal_store_standby_ready{job="shoal", instance="b"}', values: 1x4 0x10}
    promql_expr_test:
      - eval_time: 4m
        expr: *firing
        exp_samples: []
      - eval_time: 8m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="ShoalNoStandbyStore"}', value: 1}
      - eval_time: 12m
        expr: *firing
        exp_samples: []
