# VE50: a short history denied a dated transaction

Status: fixed

- **How it showed.** A verifier that had started from a snapshot answered `not_found` for a forced transaction that was posted before it, if that had a dated number. It was found by reading.
- **Cause.** The lookup compared the number with the key's count of forced transactions. Every dated number is above that, so it looked unused.
- **Fix.** A dated number is compared with the key's last date. The operator's key, which has no cell, never counts as unused.
- **Test.** `verifier.TestShortHistoryDoesNotDenyADatedTransaction`, which failed with `not_found` before the fix.
