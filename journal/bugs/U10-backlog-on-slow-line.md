# U10: a backlog never went up a slow line

Status: fixed

**How it showed.** At 1 Mbit/s, the TypeScript client had 1 of 1,000 large transactions accepted in a minute.

**Cause.** A request of 960 KiB had 5 s, and was then sent again whole. The Go client did the same at 20 s, so below 400 kbit/s.

**Fix.** A request that runs out of time is cut to a quarter, down to 4 KiB, and grows again while answers are quick.

**Tests.** "a backlog goes up a line that is too slow for one full request" in `sdk/typescript/test/lines.test.ts`, and `client.TestABacklogGoesUpASlowLine`.

**Cost.** After a frozen node, a few requests are smaller than they need be.
