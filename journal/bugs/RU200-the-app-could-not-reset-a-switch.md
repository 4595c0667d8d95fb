# RU200: The app could not reset a revoked key's dead man's switch

Status: fixed

- **Found by** a model tester, as a lead.
- **Showed:** a key set the switch to a past block, and was revoked. The switch stayed tripped, so no order of the account could rest, and the app had no way to turn it off.
- **Cause:** the switch is the account's, and only the commands and the libraries could set it.
- **Fix:** the app shows a switch that is set, explains `switch_tripped`, and turns it off.
- **Rejected,** on paper: ending the switch with the key that set it. It guards every key's orders, so replacing one key would silently leave another's quotes unguarded.
- **Cost:** none.
- **Test:** `web/test/app/lost-keys.ts`, "the app turns off a dead man's switch".
- **Second reading:** found nothing in the code or its test. It was not tried in a browser.
