# AP12: a spare key that a lost phone holds cannot be replaced without a fee

Status: open

- **Found by:** A model tester, on 80eb7e1. It is what [AP7](AP7-lost-phones-and-old-papers-still-spent.md) leaves.
- **Showed:** An account has credits and none of the first asset. After a takeover the lost phone still spends, and the new one says so.
- **Cause:** An account must keep a key, and a new one has a fee. Edition 3 waives that once for each account, and edition 2 never.
- **Test:** `web/test/app/lost-keys.ts`, "before edition 3", which is expected to fail.
