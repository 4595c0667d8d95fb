# F2: unread downloads used up a validator's files

Status: fixed

- **How it showed.** 22 connections stopped it with `too many open files`.
- **Cause.** Each call held a file, with no bound on calls.
- **Fix.** Downloads have a fixed number of seats, and the client with most gives way.
- **Test.** `validator.TestUnreadDownloadsHoldOnlySoManyFiles`; `serve.TestTheClientWithMostSeatsGivesWay`. With the fix undone, the run is never refused.
- **Cost.** Clients behind one proxy share one allowance.
- **Other options, failed attempts and later readings:** [client-budget](../client-budget.md), [failed-before](../failed-before.md).
