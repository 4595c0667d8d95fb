# CL105: Two feeds did not find a newly listed market

Status: fixed

- **Found by** a model tester, on 80eb7e1.
- **Showed:** Python's and TypeScript's feeds of trades and of provisional outcomes denied a market that was listed since the last read.
- **Cause:** they looked only in the cached catalog.
- **Fix:** they refresh it, as reads do.
- **Cost:** a wrong name fails when the feed is first read, and no longer when it is made.
- **Tests:** "a feed finds a market that was listed since the last read", in both.
