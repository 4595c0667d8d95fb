# CL202: `leave` lost its result in silence

Status: fixed

- **Found by** a model tester, on 80eb7e1.
- **Showed:** `leave >/dev/full` exited with 0, and its result was nowhere.
- **Cause:** its output goes through a queue that never fails, so that no reader can hold up its defence of a root.
- **Fix:** it waits up to 2 s for the result's write. As in other commands, a lost result goes to standard error, and is a failure unless money has moved.
- **Test:** `cli.TestTheResultOfACommandThatNeverWaitsIsNotLostInSilence`.
- **Second reading:** the code was read, and no fault found. It was not run.
