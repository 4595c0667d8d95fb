# CL251: Python's blocking live feed lost payments after a signal

Status: fixed

- **Found by** a model tester, on 45d645c.
- **Showed:** a program that read `updates()` anew after a signal's handler had raised missed 13 and 15 of 60 payments, with no error. A
  channel's refusal could be lost in the same way.
- **Cause:** the interrupted step ran on, and the event loop's thread marked its update as delivered.
- **Fix:** the reader's own thread marks it, as it takes the update. A lasting refusal is kept like an update.
- **Cost:** none.
- **Tests:** `test_a_blocking_feed_loses_nothing_that_comes_after_a_signal` and `test_nor_does_it_lose_the_refusal_of_a_channel`.
- **Second reading:** on real processes, four blocking feeds gave updates, and a running one ended cleanly at `close`. No signal was tried.
