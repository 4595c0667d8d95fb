# AP780: a phone that was closed as its sign-up ended kept the spare key through a takeover

Status: fixed

- **Found by** a model tester, by reading. The developer showed it in Chromium, on real processes.
- **Showed:** a phone was closed while "Add this phone’s key" read **Accepted**. A takeover offered no new paper. The lost phone said that it was signed out, but its browser still stored the spare key, which worked. The app would not sign with it. A phone that was closed a few seconds later held nothing.
- **Cause:** [AP461](AP461-anothers-addition-hid-a-held-spare-key.md)'s fix took the addition for proof that the phone had let go. The phone lets go only once it reads that the addition is posted.
- **Fix:** the proof is now that the added key has signed something. The phone deletes the spare key before that key signs, and then sends a `sweep`, which does nothing.
- **Not chosen:** deleting the spare key before the addition leaves, which signs the phone out if that fails. Waiting for the user's first payment would give a new paper to every account that has only been paid.
- **Cost:** each sign-up sends one more transaction, "Start using this phone’s key". A takeover offers a new paper if the phone was closed before that.
- **Tests:** in `web/test/app/lost-keys.ts`, "a phone that was closed as its own key was added" and "a phone lets go of the spare key before it signs with its own".

Second reading: in Chromium on real processes, under editions 2 and 3. A sign-up with two tabs sent one sweep, and a takeover then kept the paper. An account with only the fee sent it too, after being cut off and closed. The changed tests are as strict.
