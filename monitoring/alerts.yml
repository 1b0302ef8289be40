# One job is one cluster. What the leader reports is taken by job, so that a failover restarts no alert.
# `promtool test rules alerts.test.yml` tests these.
groups:
  - name: shoal-backlog
    rules:
      - alert: ShoalWritersSlowed
        expr: max by (job) (avg_over_time(shoal_backlog_pressure[1m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The backlog has been slowing writers for ten minutes."
          runbook: docs/troubleshooting.md#the-backlog-is-growing
      - alert: ShoalWritersStopped
        expr: max by (job) (shoal_backlog_pressure) >= 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The backlog is at its hard limit, and nothing can be written."
          runbook: docs/troubleshooting.md#the-backlog-is-growing
      - alert: ShoalBacklogOld
        expr: max by (job, work) (shoal_backlog_age_seconds) > 300
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Commits have waited over five minutes for {{ $labels.work }}."
          runbook: docs/troubleshooting.md#the-backlog-is-growing
  - name: shoal-retries
    rules:
      - alert: ShoalSearchesRetried
        expr: >
          sum by (job) (rate(shoal_node_search_retries_total[5m]))
          > 0.01 * sum by (job) (rate(shoal_node_search_seconds_count[5m]))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "More than one search in a hundred is told to retry."
          runbook: docs/troubleshooting.md#the-backlog-is-growing
  - name: shoal-fencing
    rules:
      - alert: ShoalNodeFenced
        expr: sum by (job) (increase(shoal_fences_total[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "A node was fenced. `shoal status` says which, and why."
          runbook: docs/troubleshooting.md#a-node-was-fenced
      - alert: ShoalNodeWithoutLease
        expr: shoal_node_lease == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has no lease, so all its operations wait."
          runbook: docs/troubleshooting.md#a-node-was-fenced
      - alert: ShoalLockStuck
        expr: max by (job) (shoal_lock_wait_seconds) > 30
        labels: {severity: warning}
        annotations:
          summary: "A node has waited over 30 s for a lock. `shoal status` says for whose."
          runbook: docs/troubleshooting.md#a-node-waits-for-a-lock
      - alert: ShoalNoLeader
        expr: max by (job) (shoal_leader or 0 * up{job=~"shoal.*"}) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No server leads."
          runbook: docs/troubleshooting.md#there-is-no-leader
      - alert: ShoalProcessDown
        expr: up{job=~"shoal.*"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} doesn't answer."
          runbook: docs/troubleshooting.md#a-node-was-fenced
  - name: shoal-space
    rules:
      - alert: ShoalDiskDown
        expr: shoal_disk_silent_seconds > 20
        labels: {severity: critical}
        annotations:
          summary: "The disk at {{ $labels.disk }} doesn't read or flush, and every sync waits for it."
          runbook: docs/troubleshooting.md#a-disk-is-down
      - alert: ShoalVolumeFilling
        expr: min by (job) (shoal_volume_free_bytes / shoal_volume_size_bytes) < 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The volume has {{ $value | humanizePercentage }} left."
          runbook: docs/troubleshooting.md#the-volume-is-full
      - alert: ShoalVolumeFull
        expr: sum by (job) (increase(shoal_space_refusals_total[5m])) > 0
        labels: {severity: critical}
        annotations:
          summary: "Writes are failing for want of space."
          runbook: docs/troubleshooting.md#the-volume-is-full
      - alert: ShoalStoreHostFilling
        expr: shoal_store_host_free_bytes / shoal_store_host_size_bytes < 0.1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The file system under {{ $labels.instance }} has {{ $value | humanizePercentage }} left. When it is full, the store stops."
          runbook: docs/troubleshooting.md#the-volume-is-full
      - alert: ShoalNoStandbyStore
        expr: sum by (job) (shoal_store_needs_standby) - sum by (job) (shoal_store_standby_ready) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} disks have a pair of stores, but no standby that is ready. `shoal disks` names them."
          runbook: docs/troubleshooting.md#a-disk-has-no-standby
      - alert: ShoalDamage
        expr: sum by (job, kind) (increase(shoal_damage_total[1h])) > 0
        labels: {severity: critical}
        annotations:
          summary: "The leader has met damage: {{ $labels.kind }}."
          runbook: docs/troubleshooting.md#the-checker-finds-damage
      - alert: ShoalFilesHeldUp
        expr: sum by (job) (shoal_damaged_blocks{state="waiting"}) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} blocks don't read right. Their files give errors until they do. `shoal status` and `shoal check` name them."
          runbook: docs/troubleshooting.md#a-block-doesnt-read-right
