# U8: the TypeScript client counted one verifier twice

Status: fixed

**How it showed.** A feed ended with "history that no node keeps" while the verifier that kept it was restarting. Feeds had since been mended, but reads had the same fault:
a statement came back partial, though another verifier had all of it.

**Cause.** A read counted its tries, and took each try's node from a turn that all calls share. Another call could move that turn round to the same node.

**Fix.** A call starts at the shared turn, and then goes round by itself.

**Tests.** "a feed waits for the verifier that has its history" and "a read asks every verifier before it settles for part of an answer, whatever other reads do", in `sdk/typescript/test/lines.test.ts`.

**Cost.** A call may try a node that another call has just found down.
