# The alert rules rely on these job names, and on one Prometheus seeing one cluster.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yaml]

scrape_configs:
  - job_name: tessaly
    scheme: https
    tls_config: {ca_file: /etc/prometheus/tessaly-ca.crt}
    static_configs:
      - targets: ["10.0.1.1:7401", "10.0.2.1:7401", "10.0.3.1:7401"]

  - job_name: tessaly-vault
    scheme: https
    tls_config: {ca_file: /etc/prometheus/tessaly-vault-ca.crt}
    static_configs:
      - targets: ["10.0.1.9:7401", "10.0.2.9:7401", "10.0.3.9:7401"]
