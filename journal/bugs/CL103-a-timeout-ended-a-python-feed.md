# CL103: One timed-out wait ended a Python feed in silence

Status: fixed

- **Found by** a model tester, on 80eb7e1.
- **Showed:** after `wait_for(anext(feed), 2)` had timed out, `async for` ended at once with no error.
- **Cause:** Python finishes a generator when a wait in it is cancelled.
- **Fix:** each step runs in a task, which the next wait takes over. A live feed also keeps such an update for its next reading. Blocking feeds likewise outlast Ctrl-C.
- **Cost:** a task for each message.
- **Tests:** `test_a_feed_goes_on_after_a_wait_for_it_was_cancelled` and `test_an_update_that_comes_after_its_wait_was_cancelled_is_not_lost`.
