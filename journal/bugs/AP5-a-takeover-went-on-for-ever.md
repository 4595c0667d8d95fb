# AP5: a phone that was closed during its takeover revoked later keys

Status: fixed

**How it showed.** In Chromium, a second phone joined an account and was closed while its key's addition read **Accepted**. The first phone later replaced the spare key. When the second was next opened, it revoked the new spare without asking, so no paper worked.

**Cause.** Since [AP4](AP4-a-takeover-left-a-newer-key.md), a phone revokes every key that it does not know until its takeover has ended. Only an open page could see that end.

**Fix.** A takeover is one transaction, signed within 10 minutes of the tap. It ends the keys that are numbered below the one that it adds, however late the phone learns of it. The phone asks about any later key.

**First fix, which failed.** Counting the listed keys ended a takeover only if the phone's key came next, with at most 16 revocations.

**Option that lost.** Sparing every key that is newer than the phone's. An unlisted key could add another, and then revoke itself.

**Tests.** In `web/test/app/keys.ts`, "a phone that is closed during its takeover".
