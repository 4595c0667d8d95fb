# ER116: A restore can still undo a change of rights

Status: open

**How it showed.** By reading, while fixing [ER113](ER113-a-restore-revived-revoked-keys.md). A key or an office comes back under edition 2, or if no listed verifier answers. So do a limit that was lowered, the keys of an account whose full keys were all replaced, and any past the first 16,384 of the cut's day and later.

**Cause.** Edition 2 has no rule for it, the state notes no date for a grant, and an act adds no key. What no survivor knows cannot be carried at all.

**What is left to try.** Date each key's last `revoke_grants`, and carry those too. With no survivor, take only revocations for a while after a restore.

**Test.** `ledger.TestARestoreUnderEdition2CanRevokeAKeyAgain`, expected to fail.
