# GM106: A batch that was sealed during a hold was told of by the old window

Status: fixed

**How it showed.** A model tester found it, on 80eb7e1. After a decree from 200 blocks to 60, `window_closes` said 841 of a batch that was final in block 701.

**Cause.** A batch's game was noted at its seal, and renewed at its first assertion only under a long window.

**Fix.** Every assertion renews it. A batch with none is told of by the game in force, or by the one that its hold waits for.

**Test.** `disputelog.TestABatchThatIsHeldBackIsToldOfByTheNextGame`.

**Cost.** None. History keeps what earlier releases stored.
