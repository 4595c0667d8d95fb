# Prometheus alert rules for one Quayside chain, scraped as the job "quayside".
# docs/watchers/watching.md says what to do about each. A lone watcher can use them as they are.
groups:
  - name: quayside-safety
    rules:
      - alert: FalseRootFinal
        expr: quayside_verifier_alert{name="diverged"} == 1
        labels: {severity: page}
        annotations:
          summary: "A root that {{ $labels.instance }} did not compute is final."
      - alert: RolledBack
        expr: quayside_verifier_alert{name="rolled_back"} == 1
        labels: {severity: page}
        annotations:
          summary: "The ledger has lost a block that {{ $labels.instance }} has seen, and nobody has declared that."
      - alert: HistoryLost
        expr: quayside_verifier_lost_histories > 0 or quayside_sequencer_lost_histories > 0
        labels: {severity: warn}
        annotations:
          summary: "The ledger was restored, and {{ $labels.instance }} has set the data of the lost blocks aside."
      - alert: InvalidRoot
        # A duel can begin and end between two scrapes, so its alerts also go by a counter.
        expr: quayside_verifier_alert{name="invalid_root"} == 1 or increase(quayside_verifier_alerts_raised_total{name="invalid_root"}[1m]) > 0
        labels: {severity: page}
        annotations:
          summary: "Someone has backed a root that {{ $labels.instance }} finds invalid."
      - alert: SafetyLow
        expr: quayside_verifier_safety_blocks < quayside_verifier_window_blocks / 4
        labels: {severity: page}
        annotations:
          summary: "A root that {{ $labels.instance }} has not checked or beaten could be final in {{ $value }} blocks."
      - alert: VerifierBehind
        expr: quayside_verifier_lag_blocks > clamp_max(quayside_verifier_window_blocks, 300) / 10
        for: 10s
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }} is {{ $value }} blocks behind the ledger."
      - alert: ClockLow
        expr: quayside_verifier_alert{name="low_clock"} == 1 or increase(quayside_verifier_alerts_raised_total{name="low_clock"}[1m]) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is running out of time in a duel."
      - alert: AllowanceSpent
        expr: quayside_verifier_alert{name="spending_allowance"} == 1 or increase(quayside_verifier_alerts_raised_total{name="spending_allowance"}[1m]) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is past its clock in a duel, and is spending its allowance."
      - alert: AllowanceLow
        expr: quayside_verifier_alert{name="low_allowance"} == 1
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }} has under a third of its allowance in some period, so keep another verifier running."
      - alert: OutboxFilling
        expr: max(quayside_verifier_unpaid_withdrawals / quayside_verifier_outbox_room) > 0.75
        labels: {severity: warn}
        annotations:
          summary: "Unpaid withdrawals take {{ $value | humanizePercentage }} of their room. Past all of it, users must force theirs."
      - alert: HistoryAtRisk
        expr: quayside_verifier_alert{name="low_disk"} == 1
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }} is short of disk, so its history will stop or be dropped."
      - alert: HistoryFailed
        expr: quayside_verifier_alert{name=~"history_failed|archive_failed|false_history"} == 1
        labels: {severity: warn}
        annotations:
          summary: "The history of {{ $labels.instance }} is in trouble: {{ $labels.name }}. Replay and duels go on."
      - alert: SlowLink
        expr: >-
          quayside_verifier_alert{name="slow_link"} == 1 or increase(quayside_verifier_alerts_raised_total{name="slow_link"}[1m]) > 0
          or increase(quayside_ledger_game_proposals_missed_total[1m]) > 0
        labels: {severity: page}
        annotations:
          summary: "The moves of {{ $labels.instance }} are slower than the game allows for. A link is too thin."
      - alert: Braking
        expr: quayside_verifier_alert{name="braking"} == 1
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }} is behind, and holds the ledger to its floor at its stake's cost."
      - alert: Barred
        expr: quayside_verifier_alert{name="barred"} == 1
        labels: {severity: page}
        annotations:
          summary: "A decree bars the stake of {{ $labels.instance }} from braking."
      - alert: LedgerSlowed
        expr: max(quayside_verifier_slowed) == 1
        for: 10m
        labels: {severity: warn}
        annotations:
          summary: "The ledger has been held to its floor for 10 minutes. `quayside status` says why."
      - alert: DuelWouldNotFit
        expr: quayside_verifier_alert{name="low_memory"} == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} would run out of memory in a duel."
      - alert: TooSlow
        expr: quayside_verifier_alert{name="too_slow"} == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is too slow for the chain's caps, so a hostile operator could outrun it."
      - alert: SurveysOwed
        expr: quayside_verifier_alert{name="unsurveyed"} == 1
        for: 2m
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }} is not ready to dispute some undecided batches."
      - alert: Overtime
        expr: max(quayside_verifier_overtime_blocks) > 0
        labels: {severity: warn}
        annotations:
          summary: "A batch is undecided {{ $value }} blocks after its window, and withdrawals wait for it."
      - alert: ChallengerUnstaked
        expr: quayside_verifier_alert{name="unstaked"} == 1
        for: 10s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has a key, and cannot back the true roots."
      # A sequencer that starts reports 0 until it has read its log. So the number is remembered here.
      # A restore takes chunk numbers back, so one that has caught up is believed even if its number is lower.
      - record: quayside:foreign_chunk:max
        expr: >-
          max(quayside_sequencer_foreign_chunk and quayside_sequencer_ledger_height > 0)
          or max(quayside_sequencer_foreign_chunk or last_over_time(quayside:foreign_chunk:max[1d]))
      - alert: ForeignChunk
        expr: changes(quayside:foreign_chunk:max[10m]) > 0
        labels: {severity: page}
        annotations:
          summary: "The ledger took a chunk that the sequencers did not make. The posting key may be stolen."
      - alert: DoubleSign
        expr: increase(quayside_ledger_double_signs_total[10m]) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} saw a validator vote twice. Two nodes may share a key."

  - name: quayside-service
    rules:
      - alert: LedgerHalted
        expr: max(quayside_ledger_current) == 0
        for: 10s
        labels: {severity: page}
        annotations:
          summary: "The ledger makes no blocks. Run quayside status."
      - alert: NoSequencer
        expr: max(quayside_sequencer_ready) == 0
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "No sequencer takes transactions. Run quayside status."
      - alert: RoleDown
        expr: max by (role) (up{job="quayside"}) == 0
        for: 10s
        labels: {severity: page}
        annotations:
          summary: "No {{ $labels.role }} node answers."
      - alert: PostingStalled
        expr: max(quayside_sequencer_unposted_seconds) > 30
        labels: {severity: page}
        annotations:
          summary: "Accepted transactions have waited {{ $value | humanizeDuration }} to be posted."
      - alert: Overloaded
        expr: min_over_time(quayside_sequencer_pressure[30s]) > 0 or min_over_time(quayside_gateway_pressure[30s]) > 0
        for: 30s
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }} is refusing the heaviest senders."

  - name: quayside-nodes
    rules:
      - alert: NodeDown
        expr: up{job="quayside"} == 0
        for: 15s
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: NodeNotReady
        expr: quayside_ready == 0
        for: 1m
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }} is up and not ready. Its /readyz says why."
      - alert: MachineTrouble
        expr: quayside_trouble == 1
        for: 10s
        labels: {severity: warn}
        annotations:
          summary: "{{ $labels.instance }} has trouble with its {{ $labels.with }}. Run quayside status."
      - alert: LedgerArchiveTrouble
        expr: quayside_ledger_archive_trouble == 1 or increase(quayside_ledger_archive_mended_total[1h]) > 0
        for: 2m
        labels: {severity: warn}
        annotations:
          summary: "The archive of {{ $labels.instance }} is slow or down, or has lost files. Run quayside status."
      - alert: DiskFilling
        expr: predict_linear(quayside_disk_free_bytes[1h], 12 * 3600) < 0 or predict_linear(quayside_disk_free_inodes[1h], 12 * 3600) < 0
        for: 15m
        labels: {severity: warn}
        annotations:
          summary: "The disk of {{ $labels.instance }} will run out of bytes or inodes within 12 hours."
      - alert: CertificateExpiring
        expr: quayside_tls_expiry_seconds - time() < 30 * 86400
        labels: {severity: warn}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days. Run quayside configure."
