# UP86: `configure --remove` took out every challenger

Status: fixed

**How it showed.** By reading. The cluster that was left still had verifiers, so it looked whole, but none had a key.

**Cause.** The only guard was the hand-over's, which counted challengers only under a long window, and only while they ran.

**Fix.** That guard counts them under any window, so the last running one with a bond must stay. With the nodes down, `configure` goes by the folder: one challenger, or one verifier with a key, must stay. One that the same command adds has no bond, and does not count.

**Tests.** `operate.TestTheLastChallengerCannotBeRemoved` and `health.TestTheLastChallengerWithABondIsNeededUnderAShortWindow`.
