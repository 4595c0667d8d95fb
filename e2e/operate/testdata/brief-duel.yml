# No scrape sees an alert raised. Only the counters show that there was a duel.
rule_files: [../../../internal/ops/deploy/alerts.yml]
evaluation_interval: 2s
tests:
  - interval: 2s
    input_series:
      - {series: 'quayside_verifier_alert{name="invalid_root"}', values: 0x60}
      - {series: 'quayside_verifier_alerts_raised_total{name="invalid_root"}', values: 0x4 1x55}
      - {series: 'quayside_verifier_alert{name="low_clock"}', values: 0x60}
      - {series: 'quayside_verifier_alerts_raised_total{name="low_clock"}', values: 0x4 1x55}
    promql_expr_test:
      - {eval_time: 8s, expr: count(ALERTS), exp_samples: []}
      - {eval_time: 14s, expr: 'count(ALERTS{alertstate="firing", alertname=~"InvalidRoot|ClockLow"})', exp_samples: [{labels: "{}", value: 2}]}
      - {eval_time: 100s, expr: count(ALERTS), exp_samples: []}
  # A challenger comes back from a long outage and moves before it is scraped, with little allowance left.
  - interval: 2s
    input_series:
      - {series: 'quayside_verifier_alert{name="spending_allowance"}', values: 0x60}
      - {series: 'quayside_verifier_alerts_raised_total{name="spending_allowance"}', values: 0x4 1x55}
      - {series: 'quayside_verifier_alert{name="low_allowance"}', values: 0x4 1x55}
    promql_expr_test:
      - {eval_time: 8s, expr: count(ALERTS), exp_samples: []}
      - {eval_time: 14s, expr: 'count(ALERTS{alertstate="firing", alertname=~"AllowanceSpent|AllowanceLow"})', exp_samples: [{labels: "{}", value: 2}]}
      - {eval_time: 100s, expr: count(ALERTS), exp_samples: [{labels: "{}", value: 1}]}
  # A challenger owes surveys for three minutes.
  - interval: 1m
    input_series:
      - {series: 'quayside_verifier_alert{instance="a", name="unsurveyed"}', values: 1x3 0x5}
    promql_expr_test:
      - {eval_time: 3m, expr: 'count(ALERTS{alertstate="firing", alertname="SurveysOwed"})', exp_samples: [{labels: "{}", value: 1}]}
      - {eval_time: 6m, expr: count(ALERTS), exp_samples: []}
