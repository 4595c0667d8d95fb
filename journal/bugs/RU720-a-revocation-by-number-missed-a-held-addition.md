# RU720: a revocation by number missed an addition that was on its way

Status: fixed

- **Found by** a model tester, on real processes.
- **Showed:** a second `key add` of key 4 waited in a paused sequencer. `key revoke 4 --force` exited with 0 at once. The addition landed, and the key paid 5,000 USD.
- **Cause:** by number, the command waited and watched only if the key already worked under another number.
- **Fix:** it always does, by the code that a public key uses, and revokes the public key if an addition lands.
- **Not taken:** always revoking the public key too. That costs a second fee, and by force it would bar the key.
- **Cost:** with `--force` it takes two minutes by number too.
- **Test:** `jobs.TestARevocationOutlastsAnAdditionThatNoNodeReports`.

Second reading: on real processes, a plain, a repeated and a forced revocation by number exited with 0, and another account's number was refused. There is one more cost, which a public key already had. If no ledger node is in reach, the key is revoked, but the command cannot read the inbox, and exits with 4 at its timeout.

Without `--force`, a tester's lead of the same kind did not show on real processes, even before this fix. An addition by another key waited in a paused sole sequencer, in a paused leader of three, or in the inbox. Each time it landed before the revocation, which then ended both numbers.
By reading, a signed addition that no sequencer has yet accepted can still land afterwards, whether the key is named by number or not. Only `--force` [watches for that](RU106-an-unseen-addition-outlasts-a-revocation.md).
