# CL255: Short-lived feeds never left a frozen verifier

Status: fixed

- **Found by** a model tester, by reading. It was shown on scripted nodes.
- **Showed:** a feed that its caller ended before the node's silence did left the next feed on the same node.
- **Cause:** only calls counted a caller's giving up against the node.
- **Fix:** the wait for a feed's first message counts too.
- **Cost:** none.
- **Tests:** `client.TestShortLivedFeedsLeaveAFrozenVerifier`, and its likes in Python and TypeScript.
- **Second reading:** the code was read, and no fault found. It was not run.
