# CM12: a stranger's reference stopped a statement's export

Status: fixed

- **Showed:** after a payment of a cent under the reference `-----BEGIN PRIVATE KEY-----`, the payee's second `statement --out s.csv` was refused: the file "holds a private key". So was the payer's second `pay`.
- **Cause:** U1's fix took a key's mark for a key.
- **Fix:** a file holds a key only if the mark is followed by more of one than fits in a reference.
- **Second reading:** the reference `PRIVATE KEY-----Proc-Type` still passed for an encrypted key. The whole header, `Proc-Type: 4,ENCRYPTED`, is now needed: with the mark it is 38 characters, and a reference shows at most 36.
- **Test:** `outfile.TestAReferenceIsNotTakenForAKey`. `TestAKeyIsNeverReplaced` has five more forms of key.
