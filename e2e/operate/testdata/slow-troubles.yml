# Each trouble is on one instance, and another beside it comes close.
rule_files: [../../../internal/deploy/alerts.yml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - {series: 'quayside_disk_free_bytes{instance="ten hours"}', values: 600-1x60}
      - {series: 'quayside_disk_free_bytes{instance="fourteen hours"}', values: 840-1x60}
    promql_expr_test:
      - {eval_time: 10m, expr: 'ALERTS{alertstate="firing"}', exp_samples: []}
      - {eval_time: 20m, expr: 'count by (alertname, instance) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="DiskFilling", instance="ten hours"}', value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'quayside_ledger_double_signs_total{instance="witness"}', values: 0x4 1x30}
      - {series: 'quayside_ledger_double_signs_total{instance="other"}', values: 0x35}
    promql_expr_test:
      - {eval_time: 4m, expr: ALERTS, exp_samples: []}
      - {eval_time: 5m, expr: 'count by (alertname, instance) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="DoubleSign", instance="witness"}', value: 1}]}
      - {eval_time: 20m, expr: ALERTS, exp_samples: []}
