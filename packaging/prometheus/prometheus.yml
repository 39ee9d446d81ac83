# Scrapes every controller. Each one reports the whole mesh, so the alerts aggregate by job.
rule_files:
  - alerts.yml

scrape_configs:
  - job_name: ceview
    scrape_interval: 15s
    scheme: https
    authorization:
      # The output of: ceview token create --operator prometheus --read-only
      credentials_file: /etc/prometheus/ceview-token
    tls_config:
      # The output of: ceview controller trust-anchor
      ca_file: /etc/prometheus/ceview-ca.pem
      # Also verifies a controller that has joined since, or that runs a release before 0.6.0.
      server_name: controller.ceview.internal
    static_configs:
      - targets:
          - controller-1.example.com:7102
          - controller-2.example.com:7102
          - controller-3.example.com:7102
