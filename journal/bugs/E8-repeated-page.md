# E8: `ForeignChunk` paged at each restart

Status: fixed

- **How it showed.** One real adoption paged for ever, and the generated settings sent alerts to nobody.
- **Cause.** The rule fired on any value.
- **Fix.** It no longer does after a restart, and alerts reach an Alertmanager.
- **Test.** `operate.TestAlertsOnMadeUpSeries`. With the fix undone, the run pages after the restart.
- **Cost.** None that was measured.
- **Other options, failed attempts and later readings:** [failed-before](../failed-before.md).
