# CL106: One bad answer crashed, stopped or swelled a Go client

Status: fixed

- **Found by** a model reviewer, and shown by a model tester, on 80eb7e1.
- **Showed:** `"details":[null]` made a paid `transfer` panic and exit with 2. An answer that lacked a byte stopped a signer for good. An error of 15 MiB took 1.5 GiB.
- **Cause:** Connect leaves a nil for a null, gives its own failure to decode the code `invalid_argument`, and decodes errors outside our codec.
- **Fix:** after a nil, the other verifiers are asked. `call.Bounded` gives a local fault another code, and `call.Pin` reads no error of over 64 KiB, in a stream either. A command that may have moved money ends any panic with SIGABRT, and no core.
- **Cost:** none.
- **Tests:** `client/bad_answers_test.go` and `cli.TestACrashAfterAPaymentDoesNotSayThatNothingWasSent`.
