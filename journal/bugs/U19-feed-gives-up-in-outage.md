# U19: a TypeScript feed that began in an outage gave up

Status: fixed

**How it showed.** `watchBook`, or a feed with no `from`, threw a `DeadlineError` if no verifier was up at its start. `watchBook` also threw if its signal fired early.

**Cause.** The read that fixes a feed's start had a read's deadline, and in `watchBook` lay outside the feed's life.

**Fix.** That read is part of the feed, and has no deadline of its own.

**Test.** "a feed that begins in an outage keeps trying, and ends quietly", in `sdk/typescript/test/lines.test.ts`.

**Cost.** None.
