# AP6: the app checked a request for ever at a gap in history

Status: fixed

**How it showed.** In a second reading of [VE61](VE61-kept-history-was-not-served.md)'s fix, since which a statement's first page can come from before a gap, and the next be refused. Every request in the list then stayed at "Checking".

**Cause.** The app gave up on its oldest request only if the first page was refused.

**Fix.** Until it has once reached the newest block, any refused page makes it start again from the next request. It keeps the payments that it has seen, and counts each once.

| option that lost | why |
| --- | --- |
| forget the lines at each new start | a request that was paid before the gap would be "Too old to check" |
| start again at any later refusal too | a verifier that stops recording for a moment would end the watch on an open request |

**Test.** "a request never passes for unpaid" in `web/test/app/mishaps.ts`, in Chromium, where the test's routes make the gap. It failed before.
