# OP37: `ForeignChunk` was blind after a whole restore

Status: fixed

- **Found by** a tester of the operator's tools.
- **Showed:** a stolen key posted chunk 29, and the cluster was restored to chunk 3. The thief's chunks 6 and 9 raised no alert.
- **Cause:** the rule that came with [E8](E8-repeated-page.md) remembered the highest number for ever, and the alert needed a rise. A restore takes the numbers back.
- **Fix:** the rule believes a number from a sequencer that has caught up, even a lower one, and the alert fires on any change. Memory serves only while no such sequencer names a chunk.
- **Test:** `operate.TestAlertsOnMadeUpSeries`, with two restores, and a start that must stay silent.
- **Cost:** a restore that takes the number back pages once, as one that raised it already did. So can a follower that missed the last foreign chunk, if no other sequencer is up.
  An operator gets the fix by loading the new `alerts.yml`.
- **Later:** after a restore to a backup with no chunk, the old number was still remembered, so a foreign chunk with that very number did not page.
  The rule now believes a 0 too. An emptied sequencer can therefore page, if no other is up.

## Second reading

A tester who did not write 673da5e ran the first case again with a real Prometheus, once, with the alert's 10 minutes cut to 40 s, and found nothing.
After the restore from chunk 29 to chunk 3, the thief's chunks 6 and 9 each paged, and so did chunk 12 with one sequencer down.
Killing and starting all three sequencers did not page, nor did the return of the one that had missed chunk 12.

Second reading: nothing found in the rule that believes a 0, by reading only.
