# F3: empty elements and unfinished uploads took gigabytes

Status: fixed

- **How it showed.** A few connections cost a node 2 to 5 GB.
- **Cause.** Only a request's bytes were bounded, one request at a time.
- **Fix.** Fields are counted before decoding, and all calls share one budget of memory.
- **Test.** `serve.TestRequestsThatWouldGrowAreRefused`, `TestStrangersCostABoundedAmountAndOthersAreServed`. With the fix undone, the run sees them decoded; sees memory stay high.
- **Cost.** Clients behind one proxy share one allowance.
- **Other options, failed attempts and later readings:** [client-budget](../client-budget.md), [failed-before](../failed-before.md).
