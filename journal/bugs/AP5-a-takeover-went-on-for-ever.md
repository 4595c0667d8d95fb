# AP5: a phone that was closed during its takeover revoked later keys

Status: partly fixed

**How it showed.** In Chromium, a second phone joined an account and was closed while its key's addition read **Accepted**. The first phone later replaced the spare key. When the second was next opened, it revoked the new spare without asking, so no paper worked.

**Cause.** Since [AP4](AP4-a-takeover-left-a-newer-key.md), a phone revokes every key that it does not know until its takeover has ended. Only an open page could see that end.

**Fix.** The phone saves how many keys it listed. Its own is added behind up to 16 revocations, in one transaction. If it is the account's very next key, and those revocations were all that it needed, the takeover ended there, however late the phone learns of it.

**Option that lost.** Sparing every key that is newer than the phone's. An unlisted key could add another, and then revoke itself.

**What remains.** The takeover still goes on at the next opening if another key came between, over 16 were to be revoked, or the account could not pay for the phone's key. The key table does not say who added a key, so the phone cannot tell the owner's from a thief's. A sound fix would list the new keys and ask again, which needs a screen of its own.

**Tests.** In `web/test/app/keys.ts`. The one in which another key comes between is expected to fail.
