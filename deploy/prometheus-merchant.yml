# A Prometheus on the merchant service's own machine. `lantern merchant key prometheus --scopes read` makes its key.
global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: lantern-merchant
    metrics_path: /v1/metrics
    authorization: { credentials_file: merchant.key }
    static_configs:
      - targets: ["127.0.0.1:7370"]
