# SQ110: An early transaction got no wait if its key had that gap before

Status: fixed

**Found by** a model tester, on 80eb7e1.

**How it showed.** A client was told of a gap, and 4 s later sent both transactions again. The later came 0.2 s early, and got
`SEQUENCE_GAP` at once.

**Cause.** A missing number counted as abandoned after 2 s, for good.

**Fix.** That ends once the key has sent nothing past the gap for 2 s. A stream that just goes on still gets no waits, which would hold up
its other answers.

**Cost.** None.

**Test.** `leader.TestAKeyThatStartsAgainAfterAGapGetsItsWait`.
