# F5: strangers' uploads stopped all posting

Status: fixed

- **How it showed.** They held each validator's 256 MiB, so chunks were refused.
- **Cause.** One pool served everybody.
- **Fix.** A proved key has room that strangers cannot take.
- **Test.** `serve.TestAProvedKeyUploadsWhileStrangersFillTheirRoom`. With the fix undone, the run is refused.
- **Cost.** Clients behind one proxy share one allowance.
- **Other options, failed attempts and later readings:** [client-budget](../client-budget.md), [failed-before](../failed-before.md).
