# CL205: a withdrawal's page mixed two time zones

Status: fixed

- **Found by** a model tester, on 80eb7e1.
- **Showed:** during an overtime, the explorer gave one date in the reader's zone and another in the verifier's.
- **Cause:** the verifier wrote a date into the sentence that it serves.
- **Fix:** that sentence gives only the time left.
- **Test:** `disputelog.TestTheReasonForOvertimeNamesNoTimeOfDay`.
- **Second reading:** the code was read, and no fault found. It was not run.
