# Enough to watch one cluster. `shoal up` puts a copy in D/prometheus, with its targets.
global:
  scrape_interval: 5s
  scrape_timeout: 4s
  evaluation_interval: 5s
rule_files: [alerts.yml]
scrape_configs:
  # One job is one cluster. The alerts and the dashboard take any job whose name begins with `shoal`.
  - job_name: shoal
    file_sd_configs:
      - files: [targets.yml]
