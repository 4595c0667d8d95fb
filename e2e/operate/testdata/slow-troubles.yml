# Each trouble is on one instance, and another beside it comes close.
rule_files: [../../../internal/ops/deploy/alerts.yml]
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
      - {series: 'quayside_disk_free_inodes{instance="ten hours"}', values: 600-1x60}
      - {series: 'quayside_disk_free_inodes{instance="fourteen hours"}', values: 840-1x60}
    promql_expr_test:
      - {eval_time: 20m, expr: 'count by (alertname, instance) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="DiskFilling", instance="ten hours"}', value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'quayside_ledger_double_signs_total{instance="witness"}', values: 0x4 1x30}
      - {series: 'quayside_ledger_double_signs_total{instance="other"}', values: 0x35}
    promql_expr_test:
      - {eval_time: 4m, expr: ALERTS, exp_samples: []}
      - {eval_time: 5m, expr: 'count by (alertname, instance) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="DoubleSign", instance="witness"}', value: 1}]}
      - {eval_time: 20m, expr: ALERTS, exp_samples: []}
  # One foreign chunk, a restart of every sequencer that lasts 20 minutes, and later a second chunk.
  - interval: 1m
    input_series:
      - {series: 'quayside_sequencer_foreign_chunk{instance="a"}', values: 0x4 7x24 _x20 0 7x19 90x30}
    promql_expr_test:
      - {eval_time: 4m, expr: ALERTS, exp_samples: []}
      - {eval_time: 6m, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="ForeignChunk"}', value: 1}]}
      - {eval_time: 69m, expr: 'max_over_time(ALERTS[50m])', exp_samples: []}
      - {eval_time: 72m, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="ForeignChunk"}', value: 1}]}
  # A restore in minute 20 goes back from chunk 29 to chunk 3, and chunk 6 is foreign. The other sequencer is still starting.
  - interval: 1m
    input_series:
      - {series: 'quayside_sequencer_foreign_chunk{instance="a"}', values: 29x19 3x19 6x20}
      - {series: 'quayside_sequencer_ledger_height{instance="a"}', values: 100+30x60}
      - {series: 'quayside_sequencer_foreign_chunk{instance="b"}', values: 0x60}
      - {series: 'quayside_sequencer_ledger_height{instance="b"}', values: 0x60}
    promql_expr_test:
      - {eval_time: 39m, expr: ALERTS, exp_samples: []}
      - {eval_time: 41m, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="ForeignChunk"}', value: 1}]}
      - {eval_time: 55m, expr: ALERTS, exp_samples: []}
  # The thief's next chunk has the number of one that was lost.
  - interval: 1m
    input_series:
      - {series: 'quayside_sequencer_foreign_chunk{instance="a"}', values: 29x19 0x19 29x20}
      - {series: 'quayside_sequencer_ledger_height{instance="a"}', values: 100+30x60}
    promql_expr_test:
      - {eval_time: 39m, expr: ALERTS, exp_samples: []}
      - {eval_time: 41m, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="ForeignChunk"}', value: 1}]}
  # The same, from a backup that has no chunk.
  - interval: 1m
    input_series:
      - {series: 'quayside_sequencer_foreign_chunk{instance="a"}', values: 29x19 0x19 6x20}
      - {series: 'quayside_sequencer_ledger_height{instance="a"}', values: 100+30x60}
    promql_expr_test:
      - {eval_time: 39m, expr: ALERTS, exp_samples: []}
      - {eval_time: 41m, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="ForeignChunk"}', value: 1}]}
  # A sequencer that starts passes an older foreign chunk in its log before it has caught up.
  - interval: 1m
    input_series:
      - {series: 'quayside_sequencer_foreign_chunk{instance="a"}', values: 90x9 _x9 0 7 90x10}
      - {series: 'quayside_sequencer_ledger_height{instance="a"}', values: 100x9 _x9 0 0 100x10}
    promql_expr_test:
      - {eval_time: 30m, expr: 'max_over_time(ALERTS[30m])', exp_samples: []}
  # A chain that meets a large attack with a weak challenger.
  - interval: 1m
    input_series:
      - {series: 'quayside_verifier_overtime_blocks{instance="a"}', values: 0x9 30+30x9 0x10}
      - {series: 'quayside_verifier_alert{instance="a", name="slow_link"}', values: 0x9 1x9 0x10}
      - {series: 'quayside_verifier_alert{instance="a", name="low_memory"}', values: 0x9 1x9 0x10}
      - {series: 'quayside_verifier_alert{instance="a", name="low_disk"}', values: 0x9 1x9 0x10}
      - {series: 'quayside_verifier_alert{instance="a", name="too_slow"}', values: 0x9 1x9 0x10}
    promql_expr_test:
      - {eval_time: 7m, expr: ALERTS, exp_samples: []}
      - {eval_time: 15m, expr: 'count(ALERTS{alertstate="firing", alertname=~"Overtime|SlowLink|DuelWouldNotFit|TooSlow"})', exp_samples: [{labels: "{}", value: 4}]}
      - {eval_time: 19m, expr: 'count(ALERTS{alertstate="firing", alertname="HistoryAtRisk"})', exp_samples: [{labels: "{}", value: 1}]}
      - {eval_time: 25m, expr: ALERTS, exp_samples: []}
  - interval: 1m
    input_series:
      - {series: 'quayside_verifier_unpaid_withdrawals{instance="a"}', values: 75x4 76x4 0x4}
      - {series: 'quayside_verifier_outbox_room{instance="a"}', values: 100x14}
    promql_expr_test:
      - {eval_time: 3m, expr: ALERTS, exp_samples: []}
      - {eval_time: 7m, expr: 'count(ALERTS{alertstate="firing", alertname="OutboxFilling"})', exp_samples: [{labels: "{}", value: 1}]}
      - {eval_time: 12m, expr: ALERTS, exp_samples: []}
  # One verifier brakes from minute 5 to minute 24, and is barred in minute 20.
  - interval: 1m
    input_series:
      - {series: 'quayside_verifier_alert{instance="a", name="braking"}', values: 0x4 1x19 0x10}
      - {series: 'quayside_verifier_alert{instance="a", name="barred"}', values: 0x19 1x4 0x10}
      - {series: 'quayside_verifier_slowed{instance="a"}', values: 0x4 1x19 0x10}
    promql_expr_test:
      - {eval_time: 4m, expr: ALERTS, exp_samples: []}
      - {eval_time: 10m, expr: 'count by (alertname) (ALERTS{alertstate="firing"})', exp_samples: [{labels: '{alertname="Braking"}', value: 1}]}
      - {eval_time: 16m, expr: 'count(ALERTS{alertstate="firing", alertname="LedgerSlowed"})', exp_samples: [{labels: "{}", value: 1}]}
      - {eval_time: 21m, expr: 'count(ALERTS{alertstate="firing", alertname="Barred"})', exp_samples: [{labels: "{}", value: 1}]}
      - {eval_time: 30m, expr: ALERTS, exp_samples: []}
  - interval: 1m
    input_series:
      - {series: 'quayside_trouble{instance="a", with="log"}', values: 0x4 1x4 0x5}
      - {series: 'quayside_trouble{instance="a", with="disk"}', values: 0x15}
      - {series: 'quayside_verifier_alert{instance="a", name="history_failed"}', values: 0x4 1x4 0x5}
      - {series: 'quayside_verifier_alert{instance="a", name="archive_failed"}', values: 0x4 1x4 0x5}
      - {series: 'quayside_ledger_archive_trouble{instance="a"}', values: 0x4 1x4 0x5}
    promql_expr_test:
      - {eval_time: 3m, expr: ALERTS, exp_samples: []}
      - {eval_time: 8m, expr: 'count(ALERTS{alertstate="firing", alertname=~"MachineTrouble|HistoryFailed|LedgerArchiveTrouble"})', exp_samples: [{labels: "{}", value: 4}]}
      - {eval_time: 12m, expr: ALERTS, exp_samples: []}
  - interval: 1m
    input_series:
      - {series: 'quayside_verifier_alert{instance="a", name="rolled_back"}', values: 0x4 1x2 0x7}
      - {series: 'quayside_verifier_lost_histories{instance="a"}', values: 0x7 1x3 0x3}
      - {series: 'quayside_sequencer_lost_histories{instance="b"}', values: 0x7 1x3 0x3}
    promql_expr_test:
      - {eval_time: 3m, expr: ALERTS, exp_samples: []}
      - {eval_time: 6m, expr: 'count(ALERTS{alertstate="firing", alertname="RolledBack"})', exp_samples: [{labels: "{}", value: 1}]}
      - {eval_time: 9m, expr: 'count(ALERTS{alertstate="firing", alertname="HistoryLost"})', exp_samples: [{labels: "{}", value: 2}]}
      - {eval_time: 14m, expr: ALERTS, exp_samples: []}
