# U9: a long answer never came down a slow line

Status: fixed

**How it showed.** At 3.6 Mbit/s, a statement of 50,000 lines failed after 70 s with two verifiers listed. So did `pay`, which reads one.

**Cause.** Every limit counted a whole answer. The Go client gave a node 20 s while hedged downloads shared the line, the TypeScript client gave it 5 s, and the node gave its reader 10 s.

**Fix.** The limits count silence. Each 16 KiB that arrives renews a client's, also on a feed, and each 256 KiB that is taken renews the node's.
The Go client asks no third node while an answer is arriving, and reads small HTTP/2 frames, so that its pings do not take a slow frame for a dead node.

**Tests.** `client.TestALongAnswerComesDownASlowLine`, `budget.TestALongAnswerWaitsForASlowLineAndNotForATrickle`, and "a long answer comes down a slow line" in `sdk/typescript/test/lines.test.ts`.

**Cost.** A reader that takes 26 KiB a second can keep an answer in a node's memory for longer, until that pool is half full. Two downloads still share the line.
