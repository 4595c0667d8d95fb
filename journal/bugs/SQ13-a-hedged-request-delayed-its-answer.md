# SQ13: a hedged request could delay its answer

Status: fixed

- **How it showed.** By reading, and then in a test with a fake clock. Once a late request had also gone to the next node, a client waited for both unless one accepted all of it.
  So if either was frozen, an answer with one `used` or one refusal in it was held until the request's time ran out: 1 to 20 s in Go, and 5 s in TypeScript. If that answer was the second node's, it was then thrown away.
- **Cause.** An answer was either perfect or worthless.
- **Fix.** The answer that settles more counts. The first node's is taken at once if it settles anything. After a refusal from it, or a part from the second, the other node has 300 ms.
- **Test.** `client.TestALateRequestAlsoGoesToTheNextNode`, of whose 13 cases 5 failed, and `hedge.test.ts`.
- **Rejected.** Taking a refusal at once leaves the other call open, so a transaction that both nodes refuse would end as unknown.
