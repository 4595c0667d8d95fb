# M9: clients acted on another chain's answers

Status: fixed

- **How it showed.** A deposit went to the stranger who had that account number here.
- **Cause.** An answer did not say whose it was.
- **Fix.** Every response names its chain in a header, which both clients check.
- **Test.** `e2e.TestTheGoClientPassesTheSharedCases`. With the fix undone, the run acts on its answer.
- **Cost.** Nodes are upgraded before clients, and a proxy must pass the header on.
- **Other options, failed attempts and later readings:** [clients-that-tell-the-truth](../clients-that-tell-the-truth.md), [failed-before](../failed-before.md).
