# Prometheus alert rules for one Tierlog cluster per job.
groups:
  - name: tierlog
    rules:
      - alert: TierlogNodeDown
        expr: up{job="tierlog"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          description: "Check its process and its log, and start it again with its disk. Erase that only if 'tierlog status' allows it."
      - alert: TierlogClusterDown
        expr: max by (job) (up{job="tierlog"}) == 0 or absent(up{job="tierlog"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No node of the cluster answers"
          description: "Start the controllers and the brokers with their disks, or check the network and the credentials of Prometheus."
      - alert: TierlogNodeNotReady
        expr: tierlog_ready == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is not ready"
          description: "Its /ready endpoint gives the reason."
      - alert: TierlogNoActiveController
        expr: max by (job) (tierlog_controller_active or 0 * tierlog_ready) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No active controller is scraped"
          description: "Start the stopped controllers. Until then there is no failover and no upload is committed."
      - alert: TierlogControllerHalted
        expr: tierlog_controller_halted == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses to decide"
          description: "Its log gives the reason. See docs/disasters.md."
      - alert: TierlogPartitionsUnavailable
        expr: tierlog_cluster_partitions{health=~"offline|read_only|under_min_isr"} > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} partitions refuse writes ({{ $labels.health }})"
          description: "Start the stopped brokers. 'tierlog status' names the partitions."
      - alert: TierlogPartitionsUnderReplicated
        expr: tierlog_cluster_partitions{health="under_replicated"} > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} partitions are under-replicated"
          description: "Start or replace the stopped brokers. A running follower rejoins by itself."
      - alert: TierlogUploadLag
        expr: tierlog_tiering_upload_lag_seconds > 60
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is {{ $value | humanizeDuration }} behind with uploads"
          description: "Check the store's errors and bandwidth with 'tierlog status'. Nothing is deleted before its upload."
      - alert: TierlogRecoveryPoint
        expr: tierlog_recovery_point_seconds > 30
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has acknowledged records that are not in the bucket after {{ $value | humanizeDuration }}"
          description: "Check the store and the controllers with 'tierlog status'. Only the brokers' disks hold those records."
      - alert: TierlogDiskFullSoon
        expr: tierlog_tiering_time_until_full_seconds < 2 * 3600
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses writes in {{ $value | humanizeDuration }}"
          description: "Restore the uploads, or add disk space."
      - alert: TierlogWritesLimited
        expr: rate(tierlog_tiering_throttled_writes_total[5m]) + rate(tierlog_tiering_refused_writes_total[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} throttles or refuses writes for lack of disk space"
          description: "Restore the uploads, or add disk space. Writes resume when the backlog drains."
      - alert: TierlogStoreErrors
        expr: rate(tierlog_store_errors_total[5m]) / rate(tierlog_store_requests_total[5m]) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the store calls of {{ $labels.instance }} fail"
          description: "Check the store, the network and the node's credentials. Its log has the errors."
      - alert: TierlogDamagedObjects
        expr: tierlog_tiering_damaged_objects > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} found {{ $value }} objects missing or corrupt"
          description: "The scrubber has not repaired them, and the broker's log says why. Run 'tierlog verify', and restore the objects in the bucket."
      - alert: TierlogObjectsRepaired
        expr: increase(tierlog_scrub_repaired_objects_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has repaired damaged objects"
          description: "Find out what damaged them, and run 'tierlog verify': older objects have no local copy."
      - alert: TierlogDamagedSegments
        expr: increase(tierlog_segments_damaged_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found damaged local segments"
          description: "They are repaired or evicted by themselves. Check the disk."
      - alert: TierlogCommittedRecordsReplaced
        expr: increase(tierlog_controller_replaced_tails_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "Brokers with rolled-back disks have lost committed records"
          description: "The log of {{ $labels.instance }} names the partitions and offsets. Produce those records again."
      - alert: TierlogTransactionOutcomesLost
        expr: increase(tierlog_transaction_outcomes_lost_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} aborted transactions whose outcome was in a lost tail"
          description: "Other partitions may have committed them. The brokers' logs name the producers and partitions."
      - alert: TierlogPossibleDuplicates
        expr: increase(tierlog_producer_possible_duplicates_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} accepted batches that it could not check for duplicates"
          description: "Its log names the producers. If tierlog_producer_state_evictions_total grows, give the brokers more memory."
      - alert: TierlogCertificateExpiresSoon
        expr: tierlog_tls_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}"
          description: "Replace its PEM files. No restart is needed."
      - alert: TierlogClockSkew
        expr: abs(tierlog_clock_skew_seconds) > 60 or max by (controller) (abs(tierlog_controller_clock_skew_seconds)) > 60
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }}{{ $labels.controller }} differs from the cluster's by {{ $value | humanizeDuration }}"
          description: "Synchronize it. Retention is unaffected, but the store may refuse the node's requests."
      - alert: TierlogGroupCoordinatorFilling
        expr: tierlog_group_state_usage_ratio > 0.5
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The consumer groups on {{ $labels.instance }} take {{ $value | humanizePercentage }} of their capacity"
          description: "New groups cannot commit from 100% on. Delete unused groups, or lower offsets.retention.ms."
      - alert: TierlogSlowWrites
        expr: tierlog_slow_writes == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Writes on {{ $labels.instance }} are slow or blocked, by this cause: {{ $labels.cause }} {{ $labels.follower }}"
          description: "'tierlog status' has the measurements, names the producers, and says what to change."
      - alert: TierlogEventLoopDelay
        expr: tierlog_event_loop_max_lag_seconds > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "An event loop of {{ $labels.instance }} runs {{ $value | humanizeDuration }} late"
          description: "Check the CPU load and the garbage collection of its machine."
      - alert: TierlogOpenFilesNearLimit
        expr: tierlog_process_open_files / tierlog_process_max_files > 0.75
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses {{ $value | humanizePercentage }} of its open file limit"
          description: "Raise the limit. A broker refuses connections at 80%."
      - alert: TierlogGroupLag
        expr: max by (job, group, topic) (tierlog_group_lag_seconds) > 900
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Group {{ $labels.group }} is over 15 minutes behind topic {{ $labels.topic }}"
          description: "'tierlog group describe' shows its members and partitions. Delete the group if it is no longer used."
      - alert: TierlogStandbyLag
        expr: tierlog_standby_lag_seconds > 900 or tierlog_standby_missing_object_seconds > 900
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The bucket replica of {{ $labels.instance }} is over 15 minutes behind"
          description: "Check the store's replication and the first site. 'tierlog standby status' shows what a takeover would lose."
