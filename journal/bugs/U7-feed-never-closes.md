# U7: a TypeScript feed's connection outlived it

Status: fixed

**How it showed.** A feed that had lived through a garbage collection kept its connection after `break`, its signal or `close()`. The process did not exit, and repeats filled the verifiers' feeds.

**Cause.** Connect asks `fetch` for `redirect: "error"`, and Node's own `fetch` can then lose the request's signal at a collection.

**Fix.** The pipe that checks each answer takes the signal, and cancels the body when it fires.

**Test.** "a feed that has lived through a garbage collection closes its connection", in `sdk/typescript/test/lines.test.ts`.

**Cost.** None.
