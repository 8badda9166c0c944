# Test with: promtool test rules alerts_test.yml
groups:
  - name: sunlog
    rules:
      - alert: SunlogNoLeader
        expr: max by (cluster_id) (sunlog_has_leader) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Cluster {{ $labels.cluster_id }} has no leader, so writes have stopped."

      # The other rules need a replica that answers. If the job has several clusters, give each
      # target the label cluster_id.
      - alert: SunlogAllReplicasDown
        expr: max by (cluster_id) (up{job="sunlog"}) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No replica answers scrapes, so writes have probably stopped."

      - alert: SunlogNoFailureTolerated
        expr: |
          max by (cluster_id) (sunlog_failures_tolerated) <= 0
          and max by (cluster_id) (sunlog_replicas) >= 3
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Cluster {{ $labels.cluster_id }} cannot elect a leader after another failure. Restart no replica that works."

      - alert: SunlogNeedsRecovery
        expr: max by (cluster_id) (sunlog_diagnosis{state="needs_recovery"}) == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Cluster {{ $labels.cluster_id }} has lost too many disks, and waits for sunlog recover."

      - alert: SunlogReplicaCutOff
        expr: |
          max by (cluster_id, replica) (sunlog_diagnosis{state=~"cut_off|no_leader_link"}) == 1
          and on (cluster_id) sunlog_has_leader == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.replica }} is cut off from the leader of cluster {{ $labels.cluster_id }}."

      - alert: SunlogReplicaDown
        expr: up{job="sunlog"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The replica at {{ $labels.instance }} does not answer scrapes."

      - alert: SunlogReplicaNotReady
        expr: sunlog_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.replica }} is not ready. Its /readyz names the reason."

      - alert: SunlogPeerUnreachable
        expr: |
          sunlog_peer_connected == 0
          and on (cluster_id, peer) label_replace(sunlog_ready, "peer", "$1", "replica", "(.*)")
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.replica }} cannot reach {{ $labels.peer }}, although both run."

      - alert: SunlogFrequentElections
        expr: sum by (cluster_id) (increase(sunlog_protocol_events_total{event="election_won"}[15m])) > 3.5
        labels: {severity: warning}
        annotations:
          summary: "Cluster {{ $labels.cluster_id }} had more than 3 elections in 15 minutes."

      - alert: SunlogUnknownOutcomes
        expr: |
          sum by (cluster_id) (rate(sunlog_unknown_outcomes_total[2m]))
          > 0.01 * sum by (cluster_id) (rate(sunlog_requests_total[2m]))
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "Over 1% of the requests to cluster {{ $labels.cluster_id }} time out or are refused."

      - alert: SunlogSlowWrites
        expr: histogram_quantile(0.99, sum by (cluster_id, region, le) (rate(sunlog_write_duration_seconds_bucket[2m]))) > 0.6
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of writes in {{ $labels.region }} is over 600 ms."

      - alert: SunlogSlowDisk
        expr: histogram_quantile(0.99, rate(sunlog_log_write_duration_seconds_bucket[2m])) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of log writes on {{ $labels.replica }} is over 100 ms."

      - alert: SunlogDiskStalled
        expr: sunlog_disk_stalled == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.replica }} has stopped completing writes."

      - alert: SunlogDiskFlagged
        expr: |
          sunlog_protocol_events_total{event="disk_flagged"} > 0
          and on (job, instance) time() - process_start_time_seconds < 3600
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.replica }} started on a damaged or old disk. Check the device."

      - alert: SunlogDiskSpaceLow
        expr: sunlog_disk_available_bytes < 0.1 * sunlog_disk_size_bytes
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The data directory of {{ $labels.replica }} has under 10% of its disk free."

      - alert: SunlogFeedCopiesLow
        expr: |
          max by (cluster_id) (sunlog_feed_complete_copies)
          < max by (cluster_id) (sunlog_feed_required_copies)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Cluster {{ $labels.cluster_id }} has too few complete copies of the change feed. Replace no disk."

      - alert: SunlogFeedIncomplete
        expr: sunlog_feed_missing_entries > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.replica }} has lacked entries of the change feed for an hour."

      - alert: SunlogFeedSizeLimited
        expr: sunlog_feed_size_limited == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The change feed of {{ $labels.replica }} is near its size limit, which expires entries before the retention period ends."

      - alert: SunlogArchiveBehind
        expr: sunlog_archive_age_seconds > 60
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The archive at {{ $labels.instance }} lacks the writes of more than a minute."

      - alert: SunlogArchiveStopped
        expr: |
          max by (cluster_id) (last_over_time(sunlog_archive_age_seconds[1d]))
          unless max by (cluster_id) (sunlog_archive_age_seconds)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "No process keeps the archive of cluster {{ $labels.cluster_id }}."

      - alert: SunlogArchiveBaseOverdue
        expr: sunlog_archive_base_overdue == 1
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: "The archive at {{ $labels.instance }} has been due for a base for two hours."

      - alert: SunlogArchiveDamaged
        expr: sunlog_archive_damaged == 1
        labels: {severity: warning}
        annotations:
          summary: "The archive at {{ $labels.instance }} has a missing or damaged object."

      - alert: SunlogCertificateExpiring
        expr: sunlog_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.replica }} expires within 30 days."

      - alert: SunlogFrequentRestarts
        expr: changes(process_start_time_seconds{job="sunlog"}[30m]) > 2
        labels: {severity: warning}
        annotations:
          summary: "The replica at {{ $labels.instance }} restarted more than twice in 30 minutes."

      - alert: SunlogMemoryBudgetLow
        expr: max by (cluster_id) (sunlog_memory_used_bytes{state="inventory"} / sunlog_memory_budget_bytes) > 0.7
        labels: {severity: warning}
        annotations:
          summary: "The inventory of cluster {{ $labels.cluster_id }} uses over 70% of its budget. Enlarge the data volumes, or delete past events."

      - alert: SunlogMemoryBudgetExhausted
        expr: max by (cluster_id) (sunlog_memory_used_bytes{state="inventory"} / sunlog_memory_budget_bytes) > 0.95
        labels: {severity: critical}
        annotations:
          summary: "The inventory of cluster {{ $labels.cluster_id }} uses over 95% of its budget. At 100% it rejects new events, holds and orders."

      - alert: SunlogFileDescriptorsLow
        expr: process_open_fds{job="sunlog"} > 0.8 * process_max_fds
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The replica at {{ $labels.instance }} uses over 80% of its file descriptors."

      - alert: SunlogPredictionError
        expr: sunlog_controller_observed_latency_seconds > 2 * sunlog_controller_predicted_latency_seconds + 0.02
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "In {{ $labels.client_region }}, a {{ $labels.operation }} takes over twice the predicted time. Look for a lack of CPU or bandwidth."

      - alert: SunlogControllerPaused
        expr: max by (cluster_id) (sunlog_controller_paused) == 1
        for: 1h
        labels: {severity: info}
        annotations:
          summary: "The controller of cluster {{ $labels.cluster_id }} has been paused for an hour."
