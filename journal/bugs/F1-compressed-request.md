# F1: one compressed request took gigabytes

Status: fixed

- **How it showed.** 1 MB to gRPC reflection took about 5 GB on every role.
- **Cause.** That handler had no limit on size.
- **Fix.** Every handler has one, which holds after decompression.
- **Test.** `serve.TestRequestsThatWouldGrowAreRefused`. With the fix undone, the run sees it taken.
- **Cost.** None that was measured.
- **Other options, failed attempts and later readings:** [client-budget](../client-budget.md), [failed-before](../failed-before.md).
