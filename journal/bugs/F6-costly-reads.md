# F6: one connection starved all reads

Status: fixed

- **How it showed.** 999 unread `ListOrders` took 4 GB, and honest reads got no answer in 25 s.
- **Cause.** Reads waited in one queue.
- **Fix.** Connections take turns.
- **Test.** `serve.TestAThousandWaitingCallsDelayAnotherConnectionByOne`. With the fix undone, the run waits behind 200.
- **Cost.** Clients behind one proxy share one allowance.
- **Other options, failed attempts and later readings:** [client-budget](../client-budget.md), [failed-before](../failed-before.md).
