# An example for Prometheus. Keep the job name: the alert rules and the Grafana dashboard use it.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: sunlog
    # sunlog init writes both files to its client directory.
    # For a local cluster, remove scheme, tls_config and authorization.
    scheme: https
    tls_config:
      ca_file: /etc/prometheus/sunlog/ca.crt
    authorization:
      credentials_file: /etc/prometheus/sunlog/read.token
    static_configs:
      # The listen.http address of every replica.
      - targets: [replica-1:7002, replica-2:7002, replica-3:7002]

  - job_name: sunlog-archive
    static_configs:
      # The --metrics-listen address of sunlog backup --follow.
      - targets: [archiver:7003]
