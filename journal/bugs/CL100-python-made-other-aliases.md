# CL100: Python made other aliases than Go and TypeScript

Status: fixed

- **Found by** a model tester, on 80eb7e1.
- **Showed:** an invoice with a letter of Unicode 15 was paid again under another spelling.
- **Cause:** each client uses its runtime's tables, and Python 3.11 has Unicode 14.
- **Fix:** a client refuses to make aliases of a character that its tables lack. Four old letters that got capitals later are mapped by hand.
- **Cost:** on an old runtime such a reference can be sent only with no aliases. Shipping the tables would have grown the app's download.
- **Tests:** `invoices` in the shared cases.
