# CL36: a reference that gained or lost zeros after its decimal mark was paid again

Status: fixed

- **Found by** a tester of the clients.
- **Showed:** `2027.10` was paid, and then `2027.1`, beside its journal. So was `1001.0` after `1001`.
- **Cause:** only leading zeros were left out when references were compared.
- **Fix:** a reference that reads as a number is also compared without the zeros that end its fraction.
- **Test:** `payrun.TestZerosThatEndAFractionAreAskedAbout`. It was seen to fail with those zeros left in.
- **Cost:** invoices `2027.1` and `2027.10` of one amount to one payee now look alike. The journal grows by about 9 bytes a row.
- **Second reading:** All four spellings are now asked about; `--rest` got past that, as CL20 tells.
