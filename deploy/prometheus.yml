# Scrapes a Kedge service. Keep `kedge follow --targets targets.json` running in this folder, as
# docs/operator/running.md says. It keeps that file and service.pem current through every recovery.
rule_files:
  - alerts.yml

scrape_configs:
  - job_name: kedge
    scheme: https
    tls_config:
      ca_file: service.pem
      cert_file: monitoring.pem
      key_file: monitoring.key
    # The alert rules tell the kinds of node apart by the label `role`, which each target has there.
    file_sd_configs:
      - files: [targets.json]
