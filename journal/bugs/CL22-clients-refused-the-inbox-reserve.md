# CL22: our own clients would not use the inbox's reserve

Status: fixed

**How it showed.** Found by a tester of recent fixes. A chain with no challenger was loaded until it took no chunk. With the inbox's reserve ([D21](D21-backlog-shut-the-inbox.md)) untouched,
`quayside deposit` exited 3: "the ledger's inbox is paused". `--force` shares that check, and `leave` waited on the same flag. Sequencers blamed an upgrade.

**Cause.** `GetCursors` had one flag, `backlogged`, and D21 gave the ledger two limits. The TypeScript client sends nothing to the ledger, so it has no such check.

**Fix.** `GetCursors` also has `inbox_backlogged`, and the Go client and `leave` go by that. `status` says that the inbox is still open. Sequencers name the backlog, and their refusal no longer blames an upgrade alone.

**Test.** `client.TestABacklogStopsInboxItemsOnlyOnceTheReserveIsUsed`, `leave.TestEveryPauseClosesTheInbox` and `ledger.TestTheInboxOutlastsTheChunksInABacklogButNotForEver`.

**Cost.** One more field in an answer.

Second reading: on a real chain that was loaded until it took no chunk, `deposit`, `withdraw --force` and `leave` all worked, and `status` and the sequencers named the backlog. The reserve was not used up.
The changed case in `TestEveryPauseClosesTheInbox` is as strict as before.
