# A minimal Prometheus configuration. List the HTTP port of every broker and every controller.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files:
  - alerts.yml
scrape_configs:
  # The alert TierlogNodeDown selects this job name.
  - job_name: tierlog
    # For a secured cluster. The user needs Describe on the cluster.
    #scheme: https
    #tls_config: {ca_file: /etc/tierlog/ca.pem}
    #basic_auth: {username: prometheus, password_file: /etc/prometheus/tierlog.password}
    static_configs:
      - targets: ['127.0.0.1:9192', '127.0.0.1:9244']
