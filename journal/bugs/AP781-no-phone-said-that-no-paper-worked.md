# AP781: no paper worked, and the app's advice was to do nothing

Status: fixed

- **Found by** a model tester, by reading. The developer showed it in Chromium, on real processes.
- **Showed:** one phone made a new paper, which ended the old one. A second phone revoked the first and its paper, by hand or, under edition 2, by a takeover at the same moment. It then said "Unless you replaced it on another phone, make a new one", and the user had. If both takeovers make a paper, one of the two works.
- **Cause:** the notice took a paper from another phone to be still working.
- **Fix:** a phone that has the account's only key with full rights says that no spare key works. If there are others, it cannot tell a paper from a phone, and says to check that another phone still lists its spare key.
- **Not chosen:** sparing the other phone's paper. It may be a thief's.
- **Test:** "a phone that revokes another's new paper says that no spare key works", in `web/test/app/lost-keys.ts`.

Second reading: of the code and the test only. Nothing was found.
