# A Prometheus on the validator's own machine, where it can reach the admin port.
global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: lantern-validator
    static_configs:
      - targets: ["127.0.0.1:7401"]
  - job_name: lantern-gateway
    static_configs:
      - targets: ["127.0.0.1:7402"]
  - job_name: lantern-indexer
    static_configs:
      - targets: ["127.0.0.1:7405"]
