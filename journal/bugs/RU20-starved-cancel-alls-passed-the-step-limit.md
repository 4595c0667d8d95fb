# RU20: a frame of starved cancel-alls passed the machine's step limit

Status: fixed

**How it showed.** A tester of [SQ3](SQ3-one-user-spends-others-work.md)'s second fix found it. The guest voided a frame of 7,600 `cancel_all`s that the native rules applied, so a valid root could lose its duel.
An ordinary user got an honest sequencer to post such a frame. No release had the fault.

**Cause.** A `cancel_all` searched for an order before it knew that it could pay to remove it, and had paid one unit. That once happened only at the end of a transaction's allowance, at most 768 times in a frame.
The fix for SQ3 let a frame starve them all. The test took the 768 as given, and measured one transaction.

**Fix.** It answers `more` before it searches, whatever starves it. Outcomes are unchanged, and the argument for the step limit no longer has an exception.

**Test.** `machine.TestHeaviestStarvedCancelAllsFitTheStepLimit` now runs a whole frame of them, in the last market. Without the fix the guest runs out of steps.

**Cost.** A new guest image.

Second reading: before the fix, on real processes, `liar padding` beat the verifier by a step proof and its root became final, in 3 runs of 3 in which it staked second. After it the liar lost, with 12 markets and with 255, where the frame took 10.1 million steps.
The new test is stricter than the old. Frames of paid removals, and of orders that cannot meet or rest, fit too. An order whose id misses at the top of a deep trie takes 1,032 instructions a unit, which passes the tested ceiling but not the 1,450 that would void a frame.
