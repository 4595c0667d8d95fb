# CM13: a private key in a CSV cell was printed

Status: fixed

- **Showed:** with the middle line of a key file pasted under `public key`, `devnet --balances` printed it whole. As a reference, `pay` accepted it, and would have copied it to the results.
- **Cause:** U6's fix looked only at arguments and settings.
- **Fix:** the reader of tables refuses such a row, and does not quote it.
- **Test:** `sheet.TestAPrivateKeyInACellIsNotPassedOn`.
