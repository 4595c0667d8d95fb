# EX90: a search left a rejection unhandled

Status: fixed

- **Showed:** the explorer's tests failed once with a page error, "no such transaction is posted".
- **Cause:** a search began its lookups, and waited for the catalog before it attached their handlers.
- **Fix:** it waits for both together.
- **Test:** `web/test/explorer.test.ts` fails on any page error. It met this one only when the catalog came last.
