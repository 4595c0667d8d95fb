# CL90: a client could pay in another asset than it named, after a restore

Status: fixed, within a stated limit

- **Found by** a second reading of listings.
- **Showed:** a TypeScript client connected, and had made no other call when a restore lost a listing. Or it connected to a verifier that had missed the restore. It then signed under the new id, by the old catalog, whose numbers may have gone to other assets and markets.
- **Cause:** the catalog did not count as an answer that the client relies on, since it had been the same in every history. The Go client did count it, but ignored a failure of the call that learns the signing id.
- **Fix:** a catalog that has changed since genesis pins its signing id. In Go, a first read of the ledger is repeated until its id is known.
- **Tests:** "a client that has read listings signs nothing after a restore", and `client.TestAFirstReadOfTheLedgerIsNotUsedUntilItsHistoryIsKnown`.
- **Cost:** a TypeScript client that gets such a catalog from a verifier that has missed a restore must connect again.
- **Limit:** `GetChain` names the newest id that its verifier knows. Between learning of a restore and stopping to set its data aside, a verifier can so give the new id with the lost catalog. That is from reading, and has no test.
  Skipping the lost numbers, as for accounts, would end the whole kind, but there are only 16,384.
