# ER81: skipped numbers took memory and time in gateways and key indexes

Status: fixed

**How it showed.** After a restore with `--next-account 240000000`, a gateway had loaded 36 million empty keys in 22 s, had peaked at 5.8 GB soon after, and was not ready. Each ordinary restore skips 2.2 million.
The key index of each sequencer and verifier also had an entry for each, all under the key of zeros, which anybody could ask for.

**Cause.** Both took every index below the count for a key.

**Fix.** `View.NextKey` passes over a skip by the store's missing chunks. A report to a gateway says how many indexes it skips, and the gateway keeps runs. On the same chain the gateway then peaked at 60 MB.

**Tests.** `gateway.TestSkippedIndexesTakeNoRoom` and `keyindex.TestSkippedIndexesTakeNoEntries`.

**Since.** [Keys no longer skip](../account-numbers.md), so this fix and its tests are deleted.

**Second reading,** on real processes of 86ce690. After a skip to 200,000,000, a wiped sequencer and a wiped verifier were ready in 4 s, and peaked at 122 and 93 MB. `leave` took that account out in 124 MB.
