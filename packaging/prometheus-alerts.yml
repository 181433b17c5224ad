# Example alert rules; see docs/monitoring.md. They expect one cluster, scraped under the job "slotkv".
groups:
  - name: slotkv
    rules:
      - alert: SlotkvShardNotServing
        expr: slotkv_shard_is_serving == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} has no serving leader, so requests for its slots fail."
      - alert: SlotkvSlotsFenced
        expr: slotkv_shard_fenced_slots > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} slots of shard {{ $labels.shard }} refuse commands until a restore or live import completes."
      - alert: SlotkvUnknownOutcomes
        expr: increase(slotkv_unknown_outcomes_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lost its quorum with writes in flight."
      - alert: SlotkvNoControllerLeader
        expr: absent(slotkv_controller_is_leader == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No controller leads. Shards still serve, but nothing is repaired and the shard alerts are silent."
      - alert: SlotkvProcessDown
        expr: up{job="slotkv"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."
      - alert: SlotkvShardWithoutRedundancy
        expr: sum by (shard) (slotkv_raft_member_is_active) < 3
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} has {{ $value }} active voters; one more failure stops it."
      - alert: SlotkvReplicaLagging
        expr: slotkv_raft_member_lag_entries > 10000
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.member }} is {{ $value }} entries behind the leader of shard {{ $labels.shard }}."
      - alert: SlotkvSlowCommands
        expr: histogram_quantile(0.99, rate(slotkv_command_duration_seconds_bucket[5m])) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of commands on {{ $labels.instance }} is {{ $value | humanizeDuration }}."
      - alert: SlotkvSlowFsync
        expr: rate(slotkv_raft_fsync_duration_seconds_sum[5m]) / rate(slotkv_raft_fsync_duration_seconds_count[5m]) > 0.02
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Syncing the log on {{ $labels.instance }} takes {{ $value | humanizeDuration }} on average."
      - alert: SlotkvStoreThrottled
        expr: rate(slotkv_store_throttled_seconds_total[5m]) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} does not keep up with writes."
      - alert: SlotkvNodeDegraded
        expr: slotkv_node_is_degraded == 1 and slotkv_node_is_up == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} is slower than the other replicas of shard {{ $labels.shard }}; slotkv status names the fault."
      - alert: SlotkvDiskFull
        expr: slotkv_node_is_disk_full == 1 and slotkv_node_is_up == 1
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.node }} is below its reserve, so shard {{ $labels.shard }} may refuse writes with OOM."
      - alert: SlotkvDiskAlmostFull
        expr: (slotkv_node_disk_free_bytes and slotkv_node_is_up == 1) < on (instance, shard) group_left () 0.25 * slotkv_shard_stored_bytes
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} has less free space than a quarter of its shard."
      - alert: SlotkvMemoryOverBudget
        expr: process_resident_memory_bytes > slotkv_memory_budget_bytes
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses {{ $value | humanize1024 }}B, more than its budget."
      - alert: SlotkvMigrationFailed
        expr: slotkv_migrations{phase="failed"} > 0
        labels: {severity: warning}
        annotations:
          summary: "A migration was rolled back; slotkv migrations gives the reason."
      - alert: SlotkvMigrationThrottling
        expr: slotkv_migration_throttle_per_second > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Migration {{ $labels.migration }} limits writes to {{ $value }} per second."
      - alert: SlotkvLongCutover
        expr: slotkv_migration_longest_pause_seconds > 0.1
        labels: {severity: warning}
        annotations:
          summary: "A cutover held writes for {{ $value | humanizeDuration }}."
      - alert: SlotkvSlowRequestDuringMigration
        expr: slotkv_migration_slowest_request_seconds > 0.25
        labels: {severity: warning}
        annotations:
          summary: "A request on a migrating slot took {{ $value | humanizeDuration }}."
      - alert: SlotkvLoadImbalance
        expr: slotkv_cluster_imbalance_ratio{metric="load"} > 2 and on () sum(slotkv_shard_operations_per_second) > 10000
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The busiest shard carries {{ $value | humanize }} times the mean load."
      - alert: SlotkvClusterWarnings
        expr: slotkv_cluster_warnings > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "slotkv status lists {{ $value }} warnings."
      - alert: SlotkvArchiveLagging
        expr: slotkv_archive_lag_seconds > 60
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The archive lacks the last {{ $value | humanizeDuration }} of shard {{ $labels.shard }}."
      - alert: SlotkvArchiveGap
        expr: max without (instance) (slotkv_archive_gaps_total) > min without (instance) (min_over_time(slotkv_archive_gaps_total[1h]))
        labels: {severity: critical}
        annotations:
          summary: "The archive of shard {{ $labels.shard }} has a new gap."
      - alert: SlotkvArchiveFailing
        expr: slotkv_archive_failing_tasks > 0 or slotkv_archive_unprotected_slots > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} cannot write a base or prune; see slotkv archive status."
      - alert: SlotkvClockOffset
        expr: abs(slotkv_clock_offset_seconds) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} is off by {{ $value | humanizeDuration }}."
      - alert: SlotkvBackupOverdue
        expr: time() - slotkv_last_backup_timestamp_seconds > 26 * 3600
        labels: {severity: warning}
        annotations:
          summary: "The last backup completed {{ $value | humanizeDuration }} ago."
      - alert: SlotkvNoBackup
        expr: absent_over_time(slotkv_last_backup_timestamp_seconds[1h])
        for: 26h
        labels: {severity: warning}
        annotations:
          summary: "No completed backup is known."
