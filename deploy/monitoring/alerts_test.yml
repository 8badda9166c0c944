# Each rule is evaluated once where it must be silent, and once where it must fire.
rule_files: [alerts.yml]
evaluation_interval: 30s

tests:
  - name: "SunlogNoLeader: one isolated replica is not a cluster without a leader"
    interval: 1m
    input_series:
      - series: sunlog_has_leader{cluster_id="c", replica="a"}
        values: 0x20
      - series: sunlog_has_leader{cluster_id="c", replica="b"}
        values: 1x9 0x10
    alert_rule_test:
      - {alertname: SunlogNoLeader, eval_time: 9m, exp_alerts: []}
      - alertname: SunlogNoLeader
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: critical, cluster_id: c}
            exp_annotations:
              summary: "Cluster c has no leader, so writes have stopped."

  - name: "SunlogAllReplicasDown: one answering replica is enough"
    interval: 1m
    input_series:
      - series: up{job="sunlog", instance="a", region="tokyo"}
        values: 0x20
      - series: up{job="sunlog", instance="b", region="seoul"}
        values: 1x9 0x10
      - series: up{job="sunlog-archive", instance="c"}
        values: 1x20
    alert_rule_test:
      - {alertname: SunlogAllReplicasDown, eval_time: 9m, exp_alerts: []}
      - alertname: SunlogAllReplicasDown
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: "No replica answers scrapes, so writes have probably stopped."

  - name: "SunlogNoFailureTolerated: the best view counts, and a single replica is exempt"
    interval: 1m
    input_series:
      - series: sunlog_failures_tolerated{cluster_id="c", replica="a"}
        values: -6x20
      - series: sunlog_failures_tolerated{cluster_id="c", replica="b"}
        values: 1x9 0x10
      - series: sunlog_replicas{cluster_id="c", replica="a"}
        values: 9x20
      - series: sunlog_failures_tolerated{cluster_id="single", replica="a"}
        values: 0x20
      - series: sunlog_replicas{cluster_id="single", replica="a"}
        values: 1x20
    alert_rule_test:
      - {alertname: SunlogNoFailureTolerated, eval_time: 9m, exp_alerts: []}
      - alertname: SunlogNoFailureTolerated
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: critical, cluster_id: c}
            exp_annotations:
              summary: "Cluster c cannot elect a leader after another failure. Restart no replica that works."

  - name: "SunlogNeedsRecovery: a lost quorum alone needs none"
    interval: 1m
    input_series:
      - series: sunlog_diagnosis{cluster_id="c", replica="a", state="no_quorum"}
        values: 1x9 0x10
      - series: sunlog_diagnosis{cluster_id="c", replica="a", state="needs_recovery"}
        values: 0x9 1x10
    alert_rule_test:
      - {alertname: SunlogNeedsRecovery, eval_time: 9m, exp_alerts: []}
      - alertname: SunlogNeedsRecovery
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: critical, cluster_id: c}
            exp_annotations:
              summary: "Cluster c has lost too many disks, and waits for sunlog recover."

  - name: "SunlogReplicaCutOff: only while the cluster has a leader"
    interval: 1m
    input_series:
      - series: sunlog_diagnosis{cluster_id="c", replica="a", state="cut_off"}
        values: 1x20
      - series: sunlog_has_leader{cluster_id="c", replica="b"}
        values: 0x9 1x10
    alert_rule_test:
      - {alertname: SunlogReplicaCutOff, eval_time: 9m, exp_alerts: []}
      - alertname: SunlogReplicaCutOff
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: warning, cluster_id: c, replica: a}
            exp_annotations:
              summary: "a is cut off from the leader of cluster c."

  - name: "SunlogReplicaDown: one missed scrape is ignored"
    interval: 1m
    input_series:
      - series: up{job="sunlog", instance="a"}
        values: 1 0 1 1 0 0 0
    alert_rule_test:
      - {alertname: SunlogReplicaDown, eval_time: 1m30s, exp_alerts: []}
      - alertname: SunlogReplicaDown
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning, job: sunlog, instance: a}
            exp_annotations:
              summary: "The replica at a does not answer scrapes."

  - name: "SunlogReplicaNotReady: a restart is ignored"
    interval: 1m
    input_series:
      - series: sunlog_ready{cluster_id="c", replica="a"}
        values: 0x3 1x3 0x9
    alert_rule_test:
      - {alertname: SunlogReplicaNotReady, eval_time: 3m, exp_alerts: []}
      - alertname: SunlogReplicaNotReady
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: warning, cluster_id: c, replica: a}
            exp_annotations:
              summary: "a is not ready. Its /readyz names the reason."

  - name: "SunlogPeerUnreachable: a peer that is down is left to SunlogReplicaDown"
    interval: 1m
    input_series:
      - series: sunlog_peer_connected{cluster_id="c", replica="a", peer="b"}
        values: 1x4 0x9
      - series: sunlog_peer_connected{cluster_id="c", replica="a", peer="down"}
        values: 0x14
      - series: sunlog_ready{cluster_id="c", replica="b"}
        values: 1x14
    alert_rule_test:
      - {alertname: SunlogPeerUnreachable, eval_time: 4m, exp_alerts: []}
      - alertname: SunlogPeerUnreachable
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: warning, cluster_id: c, replica: a, peer: b}
            exp_annotations:
              summary: "a cannot reach b, although both run."

  - name: "SunlogFrequentElections: handoffs are not elections"
    interval: 1m
    input_series:
      - series: sunlog_protocol_events_total{cluster_id="c", replica="a", event="election_won"}
        values: 0x19 1 2 3 4 4
      - series: sunlog_protocol_events_total{cluster_id="c", replica="a", event="handoff_completed"}
        values: 0+5x24
    alert_rule_test:
      - {alertname: SunlogFrequentElections, eval_time: 22m, exp_alerts: []}
      - alertname: SunlogFrequentElections
        eval_time: 23m
        exp_alerts:
          - exp_labels: {severity: warning, cluster_id: c}
            exp_annotations:
              summary: "Cluster c had more than 3 elections in 15 minutes."

  - name: "SunlogUnknownOutcomes: 0.5% is tolerated and 5% is not"
    interval: 1m
    input_series:
      - series: sunlog_requests_total{cluster_id="c", replica="a", operation="read"}
        values: 0+1000x20
      - series: sunlog_unknown_outcomes_total{cluster_id="c", replica="a", reason="overloaded"}
        values: 0+5x9 95+50x10
    alert_rule_test:
      - {alertname: SunlogUnknownOutcomes, eval_time: 9m, exp_alerts: []}
      - alertname: SunlogUnknownOutcomes
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: critical, cluster_id: c}
            exp_annotations:
              summary: "Over 1% of the requests to cluster c time out or are refused."

  - name: "SunlogSlowWrites: only the slow region fires"
    interval: 1m
    input_series:
      - series: sunlog_write_duration_seconds_bucket{cluster_id="c", replica="a", le="0.6", region="east"}
        values: 0+0x9 0+90x20
      - series: sunlog_write_duration_seconds_bucket{cluster_id="c", replica="a", le="2.0", region="east"}
        values: 0+0x9 0+100x20
      - series: sunlog_write_duration_seconds_bucket{cluster_id="c", replica="a", le="+Inf", region="east"}
        values: 0+0x9 0+100x20
      - series: sunlog_write_duration_seconds_bucket{cluster_id="c", replica="b", le="0.6", region="west"}
        values: 0+100x30
      - series: sunlog_write_duration_seconds_bucket{cluster_id="c", replica="b", le="2.0", region="west"}
        values: 0+100x30
      - series: sunlog_write_duration_seconds_bucket{cluster_id="c", replica="b", le="+Inf", region="west"}
        values: 0+100x30
    alert_rule_test:
      - {alertname: SunlogSlowWrites, eval_time: 9m, exp_alerts: []}
      - alertname: SunlogSlowWrites
        eval_time: 18m
        exp_alerts:
          - exp_labels: {severity: warning, cluster_id: c, region: east}
            exp_annotations:
              summary: "The p99 of writes in east is over 600 ms."

  - name: "SunlogSlowDisk: only the slow disk fires"
    interval: 1m
    input_series:
      - series: sunlog_log_write_duration_seconds_bucket{cluster_id="c", replica="a", le="0.1"}
        values: 0+0x9 0+90x20
      - series: sunlog_log_write_duration_seconds_bucket{cluster_id="c", replica="a", le="2.0"}
        values: 0+0x9 0+100x20
      - series: sunlog_log_write_duration_seconds_bucket{cluster_id="c", replica="a", le="+Inf"}
        values: 0+0x9 0+100x20
      - series: sunlog_log_write_duration_seconds_bucket{cluster_id="c", replica="b", le="0.1"}
        values: 0+100x30
      - series: sunlog_log_write_duration_seconds_bucket{cluster_id="c", replica="b", le="2.0"}
        values: 0+100x30
      - series: sunlog_log_write_duration_seconds_bucket{cluster_id="c", replica="b", le="+Inf"}
        values: 0+100x30
    alert_rule_test:
      - {alertname: SunlogSlowDisk, eval_time: 9m, exp_alerts: []}
      - alertname: SunlogSlowDisk
        eval_time: 18m
        exp_alerts:
          - exp_labels: {severity: warning, cluster_id: c, replica: a}
            exp_annotations:
              summary: "The p99 of log writes on a is over 100 ms."

  - name: "SunlogDiskStalled: a stall must last"
    interval: 1m
    input_series:
      - series: sunlog_disk_stalled{cluster_id="c", replica="a"}
        values: 0 0 1 1
    alert_rule_test:
      - {alertname: SunlogDiskStalled, eval_time: 2m, exp_alerts: []}
      - alertname: SunlogDiskStalled
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: critical, cluster_id: c, replica: a}
            exp_annotations:
              summary: "The disk of a has stopped completing writes."

  - name: "SunlogDiskFlagged: it ends an hour after the start, and an empty disk is ignored"
    interval: 1m
    input_series:
      - series: sunlog_protocol_events_total{cluster_id="c", replica="a", event="disk_flagged", job="sunlog", instance="a"}
        values: 1x70
      - series: sunlog_protocol_events_total{cluster_id="c", replica="a", event="empty_disk_flagged", job="sunlog", instance="a"}
        values: 1x70
      - series: process_start_time_seconds{job="sunlog", instance="a"}
        values: 0x70
    alert_rule_test:
      - {alertname: SunlogDiskFlagged, eval_time: 65m, exp_alerts: []}
      - alertname: SunlogDiskFlagged
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: warning, cluster_id: c, replica: a, job: sunlog, instance: a, event: disk_flagged}
            exp_annotations:
              summary: "a started on a damaged or old disk. Check the device."

  - name: "SunlogDiskSpaceLow: 11% is enough and 9% is not"
    interval: 1m
    input_series:
      - series: sunlog_disk_available_bytes{cluster_id="c", replica="a"}
        values: 11x9 9x9
      - series: sunlog_disk_size_bytes{cluster_id="c", replica="a"}
        values: 100x19
    alert_rule_test:
      - {alertname: SunlogDiskSpaceLow, eval_time: 9m, exp_alerts: []}
      - alertname: SunlogDiskSpaceLow
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: critical, cluster_id: c, replica: a}
            exp_annotations:
              summary: "The data directory of a has under 10% of its disk free."

  - name: "SunlogCertificateExpiring: it fires 30 days ahead"
    interval: 1m
    input_series:
      - series: sunlog_certificate_expiry_timestamp_seconds{cluster_id="c", replica="a"}
        values: 2592300x10
    alert_rule_test:
      - {alertname: SunlogCertificateExpiring, eval_time: 4m, exp_alerts: []}
      - alertname: SunlogCertificateExpiring
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning, cluster_id: c, replica: a}
            exp_annotations:
              summary: "The certificate of a expires within 30 days."

  - name: "SunlogFrequentRestarts: the third restart fires"
    interval: 1m
    input_series:
      - series: process_start_time_seconds{job="sunlog", instance="a"}
        values: 0 0 100 100 200 200 300
    alert_rule_test:
      - {alertname: SunlogFrequentRestarts, eval_time: 5m, exp_alerts: []}
      - alertname: SunlogFrequentRestarts
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning, job: sunlog, instance: a}
            exp_annotations:
              summary: "The replica at a restarted more than twice in 30 minutes."

  - name: "SunlogFileDescriptorsLow: 79% is tolerated and 81% is not"
    interval: 1m
    input_series:
      - series: process_open_fds{job="sunlog", instance="a"}
        values: 79x9 81x9
      - series: process_max_fds{job="sunlog", instance="a"}
        values: 100x19
    alert_rule_test:
      - {alertname: SunlogFileDescriptorsLow, eval_time: 9m, exp_alerts: []}
      - alertname: SunlogFileDescriptorsLow
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning, job: sunlog, instance: a}
            exp_annotations:
              summary: "The replica at a uses over 80% of its file descriptors."

  - name: "SunlogPredictionError: a few milliseconds above a small prediction are ignored"
    interval: 1m
    input_series:
      - series: sunlog_controller_observed_latency_seconds{cluster_id="c", replica="a", client_region="east", operation="read"}
        values: 0.01x14 0.1x14
      - series: sunlog_controller_predicted_latency_seconds{cluster_id="c", replica="a", client_region="east", operation="read"}
        values: 0.001x29
    alert_rule_test:
      - {alertname: SunlogPredictionError, eval_time: 14m, exp_alerts: []}
      - alertname: SunlogPredictionError
        eval_time: 26m
        exp_alerts:
          - exp_labels: {severity: warning, cluster_id: c, replica: a, client_region: east, operation: read}
            exp_annotations:
              summary: "In east, a read takes over twice the predicted time. Look for a lack of CPU or bandwidth."

  - name: "SunlogControllerPaused: a short pause is ignored"
    interval: 1m
    input_series:
      - series: sunlog_controller_paused{cluster_id="c", replica="a"}
        values: 1x70
    alert_rule_test:
      - {alertname: SunlogControllerPaused, eval_time: 59m, exp_alerts: []}
      - alertname: SunlogControllerPaused
        eval_time: 61m
        exp_alerts:
          - exp_labels: {severity: info, cluster_id: c}
            exp_annotations:
              summary: "The controller of cluster c has been paused for an hour."

  - name: "SunlogFeedCopiesLow: the best view counts"
    interval: 1m
    input_series:
      - series: sunlog_feed_complete_copies{cluster_id="c", replica="a"}
        values: 1x20
      - series: sunlog_feed_complete_copies{cluster_id="c", replica="b"}
        values: 3x9 2x10
      - series: sunlog_feed_required_copies{cluster_id="c", replica="a"}
        values: 3x20
    alert_rule_test:
      - {alertname: SunlogFeedCopiesLow, eval_time: 9m, exp_alerts: []}
      - alertname: SunlogFeedCopiesLow
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: critical, cluster_id: c}
            exp_annotations:
              summary: "Cluster c has too few complete copies of the change feed. Replace no disk."

  - name: "SunlogFeedIncomplete: a gap that is fetched within the hour is ignored"
    interval: 1m
    input_series:
      - series: sunlog_feed_missing_entries{replica="a"}
        values: 500x30 0x50
      - series: sunlog_feed_missing_entries{replica="b"}
        values: 500x80
    alert_rule_test:
      - {alertname: SunlogFeedIncomplete, eval_time: 30m, exp_alerts: []}
      - alertname: SunlogFeedIncomplete
        eval_time: 62m
        exp_alerts:
          - exp_labels: {severity: warning, replica: b}
            exp_annotations:
              summary: "b has lacked entries of the change feed for an hour."

  - name: "SunlogArchiveBehind: a failover is ignored"
    interval: 1m
    input_series:
      - series: sunlog_archive_age_seconds{cluster_id="c", instance="h:7003"}
        values: 1 5 1 61+60x5
    alert_rule_test:
      - {alertname: SunlogArchiveBehind, eval_time: 3m, exp_alerts: []}
      - alertname: SunlogArchiveBehind
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: critical, cluster_id: c, instance: "h:7003"}
            exp_annotations:
              summary: "The archive at h:7003 lacks the writes of more than a minute."

  - name: "SunlogArchiveStopped: a move to another host is ignored"
    interval: 1m
    input_series:
      - series: sunlog_archive_age_seconds{cluster_id="c", instance="first:7003"}
        values: 1x4 stale
      - series: sunlog_archive_age_seconds{cluster_id="c", instance="second:7003"}
        values: _x6 1x9 stale
    alert_rule_test:
      - {alertname: SunlogArchiveStopped, eval_time: 14m, exp_alerts: []}
      - alertname: SunlogArchiveStopped
        eval_time: 19m
        exp_alerts:
          - exp_labels: {severity: critical, cluster_id: c}
            exp_annotations:
              summary: "No process keeps the archive of cluster c."

  - name: SunlogArchiveBaseOverdue
    interval: 1m
    input_series:
      - series: sunlog_archive_base_overdue{instance="h:7003"}
        values: 1x30 0x9 1x130
    alert_rule_test:
      - {alertname: SunlogArchiveBaseOverdue, eval_time: 130m, exp_alerts: []}
      - alertname: SunlogArchiveBaseOverdue
        eval_time: 165m
        exp_alerts:
          - exp_labels: {severity: warning, instance: "h:7003"}
            exp_annotations:
              summary: "The archive at h:7003 has been due for a base for two hours."

  - name: SunlogArchiveDamaged
    interval: 1m
    input_series:
      - series: sunlog_archive_damaged{instance="h:7003"}
        values: 0x4 1x5
    alert_rule_test:
      - {alertname: SunlogArchiveDamaged, eval_time: 4m, exp_alerts: []}
      - alertname: SunlogArchiveDamaged
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning, instance: "h:7003"}
            exp_annotations:
              summary: "The archive at h:7003 has a missing or damaged object."

  - name: SunlogFeedSizeLimited
    interval: 1m
    input_series:
      - series: sunlog_feed_size_limited{replica="a"}
        values: 0x9 1x10
    alert_rule_test:
      - {alertname: SunlogFeedSizeLimited, eval_time: 9m, exp_alerts: []}
      - alertname: SunlogFeedSizeLimited
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: warning, replica: a}
            exp_annotations:
              summary: "The change feed of a is near its size limit, which expires entries before the retention period ends."

  - name: "SunlogMemoryBudgetLow and SunlogMemoryBudgetExhausted: both precede the first rejection"
    interval: 1m
    input_series:
      - series: sunlog_memory_used_bytes{cluster_id="c", replica="a", state="inventory"}
        values: 70 71 96
      - series: sunlog_memory_budget_bytes{cluster_id="c", replica="a", state="inventory"}
        values: 100x2
      - series: sunlog_memory_used_bytes{cluster_id="c", replica="a", state="sessions"}
        values: 10x2
      - series: sunlog_memory_budget_bytes{cluster_id="c", replica="a", state="sessions"}
        values: 10x2
    alert_rule_test:
      - {alertname: SunlogMemoryBudgetLow, eval_time: 0m, exp_alerts: []}
      - alertname: SunlogMemoryBudgetLow
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: warning, cluster_id: c}
            exp_annotations:
              summary: "The inventory of cluster c uses over 70% of its budget. Enlarge the data volumes, or delete past events."
      - {alertname: SunlogMemoryBudgetExhausted, eval_time: 1m, exp_alerts: []}
      - alertname: SunlogMemoryBudgetExhausted
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical, cluster_id: c}
            exp_annotations:
              summary: "The inventory of cluster c uses over 95% of its budget. At 100% it rejects new events, holds and orders."
