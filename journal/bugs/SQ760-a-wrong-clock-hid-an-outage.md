# SQ760: a sequencer's wrong clock hid an outage

Status: fixed

**How it showed.** A model found it as a tester, on real processes with a shim for each one's time of day. The leader's clock was 20 s ahead. All sequencers were down for 27 s and came back with right clocks.
No hold followed, and the first order took a stale quote. So it did if they came back 20 s behind.

**Cause.** A new leader compared its own clock with the time that the last had logged by its own.

**Fix.** Each measures how late its last block came, by that block's date. One that seems ahead logs an earlier time, and one that seems behind reads an earlier time. Both only make a gap longer.
A writer lets a quarter of the patience pass, since a slow block looks the same.

**Not taken.** Logging the height needs no clock, but is a new record in the log, and the formats were frozen. Logging the block's date alone would hide a halt of the ledger.

**Cost.** Where a sequencer's clock and the validators' differ by about 8 s or more, a change of leader can bring a hold that was not needed.

**What is left** is listed under PR5. An error can hide 2.5 s at the writer and a block at the reader. If the ledger was halted too, its last date cannot show that the reader's clock is behind.

**Test.** `leader.TestAWrongClockHidesNoOutage` tries each pair of errors up to a minute. The tester's script took the quote 3 times of 3 before. Afterwards it answered `reopening`, once in each direction.

**Only read.** A running leader times a gap by its uptime, which stands still while its machine is suspended. So suspending every sequencer may hide an outage too. Nobody staged that.

Second reading: with right clocks no hold followed 15 trials on real processes: kills and stops of the leader, blocks of 5 to 9 s with and without a kill just after, and restarts of all three.
With every sequencer 8 s off, 2 of 4 kills brought a hold, and at 12 s both did. Restores and upgrades were only read.
