# Scrapes a Kedge service. The alert rules tell the kinds of node apart by the label `role`.
# List spares among the replicas: a recovery can promote one, so each says itself which it is.
rule_files:
  - alerts.yml

scrape_configs:
  - job_name: kedge
    scheme: https
    tls_config:
      # Every recovery makes a new one. Run `kedge follow` to keep it current: see docs/operator/running.md.
      ca_file: service.pem
      cert_file: monitoring.pem
      key_file: monitoring.key
    static_configs:
      - labels:
          role: replica
        targets:
          - kedge1.example.com:7400
          - kedge2.example.com:7400
          - kedge3.example.com:7400
          - kedge4.example.com:7400
          - kedge5.example.com:7400
          - kedge6.example.com:7400
          - kedge7.example.com:7400
          - spare1.example.com:7400
          - spare2.example.com:7400
          - spare3.example.com:7400
      - labels:
          role: keeper
        targets:
          - keeper1.example.net:7400
          - keeper2.example.net:7400
          - keeper3.example.net:7400
          - keeper4.example.net:7400
          - keeper5.example.net:7400
      - labels:
          role: mirror
        targets:
          - mirror1.example.com:7400
          - mirror2.example.com:7400
