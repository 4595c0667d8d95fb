# CL13: pay forgot payments that another key still had on the wire

Status: fixed

**How it showed.** A run was killed with its transaction held up. The user removed a row, and finished the file with a second key. The held transaction then landed, and paid the removed row.
A row that stayed in the file could likewise be reported as `not sent` or `failed`, and then be paid.

**Cause.** A run struck another key's unposted transaction from the journal if it had references. They prevent a second payment, but not a late one.

**Fix.** `pay` refuses the file until the first key has gone on with it or is revoked, as it did for payments with no reference.

**Test.** `TestJobs/payments delivered late`.

**Cost.** That refusal. A copy of the file with no journal knows nothing of the other run, and its results speak only of its own.
