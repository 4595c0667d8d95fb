# CL104: With a short timeout, Python and TypeScript never left a frozen node

Status: fixed

- **Found by** a model tester, on 80eb7e1.
- **Showed:** with one of three verifiers paused, every read and order with under 5 s failed for as long as the pause.
- **Cause:** only an attempt that lasted 5 s moved the client on.
- **Fix:** attempts that their callers give up count too. A node is left once they add up to 250 ms with no answer between.
- **Cost:** a caller in a hurry may change node needlessly.
- **Tests:** the shared case with `freezes`.
