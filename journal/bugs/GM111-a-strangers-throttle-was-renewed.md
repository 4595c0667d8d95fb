# GM111: A challenger paid for a stranger's throttle, on a chain under the safe limit

Status: fixed

**How it showed.** A model tester found it, on 80eb7e1. A stranger bought 10 blocks while the challenger was 50 behind. After 150 blocks the challenger owed 19 times as much.

**Cause.** It renewed any throttle that it found running, in case that was its own from before a restart.

**Fix.** It does so only while a high block waits for its replay.

**Test.** A case of `player.TestWhenAPlayerThatHasJustStartedBrakes`.

**Cost.** A challenger that restarts past its last high block lets its throttle lapse, and begins another if high blocks come.
