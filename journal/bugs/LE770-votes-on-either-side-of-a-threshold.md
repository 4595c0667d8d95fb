# LE770: votes on either side of a threshold halted the ledger

Status: fixed

**How it showed.** A model found it as the second reader of [LE761](LE761-short-stops-added-up-and-halted-the-ledger.md), whose fix caused it. Three of five clocks were 600, 35 and 10 s behind.
A fourth validator fell silent just as a stop ended, which we staged on real processes by moving every clock on by 200 s. The other four made no more blocks, 2 times of 2. Before that fix they went on.

**Cause.** A vote took a step only if two clocks were over 30 s behind its own. So the right clock stepped, and the next two jumped. Their date was the median, only they backed it, and the slowest refused it.

**Fix.** There is no threshold. A vote is at most 30 s past its block or the second slowest clock, whichever is later. All votes but one then lie within 30 s of each other.
Dates also reach that clock at once, so after a day's stop with two clocks 10 minutes behind they are right in 20 blocks, and not in 96 minutes.

**By reading only.** Validators of 0.3.0 always jump. Two of them could still back a date alone, beside two slow clocks of which one is heard and does not vote.

**Test.** `comet.TestAnyQuorumsDateIsTakenAfterAStopWhateverTheClocks` tries every quorum of five and seven, with six errors for each clock. It failed before. The staged case went on, 2 times of 2.

Second reading, of the code only: the bound holds for any quorum whose clocks are heard, and a dead peer's last report runs on with the uptime. Nothing found.
