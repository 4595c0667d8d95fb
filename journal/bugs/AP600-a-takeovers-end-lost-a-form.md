# AP600: the end of a takeover showed "signed out" for a moment, and lost a form

Status: fixed

- **Found by** a run of CI on a busy machine.
- **Showed:** just after a takeover, a test filled in a payment and waited for ever for its review.
- **Cause:** the screen reads the account once a second, and the upkeep of keys reads it for itself. The upkeep saw the phone's own key and let go of the spare, while the screen's account did not have the new key yet. Until its next read the screen had no key, said "This phone is signed out", and dropped what had been typed. A sign-up ends by the same code.
- **Fix:** the upkeep hands its reading to the screen of every tab first, which uses it while its own lacks the phone's key.
- **A second tab:** the first fix told only the upkeep's own screen. In Chromium, another tab then lost its form at the end of a sign-up, and said "signed out" at the end of a takeover. The reading now goes by the tabs' channel, ahead of the change, and a tab with no key waits until it has read the block of the takeover.
- **Test:** "a form outlasts the end of a takeover that the screen has not yet read", in `web/test/app/keys.ts`. It holds the screen's read back, and without the fix fails as CI did. Two in `lost-keys.ts` do that to a second tab.

Second reading of the first fix, of the code and the changed tests only: they are as strict as before. Nobody else has tried the fix in a browser.

Second reading of the fix for a second tab: in Chromium, a sign-up with two tabs open ended as it should, and its first payment was posted. The end of a takeover with two tabs was only read.
