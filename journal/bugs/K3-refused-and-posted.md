# K3: a payment was called "not taken", and was made

Status: fixed

**How it showed.** A sequencer answered `refused` and posted the transfer. The command exited with 3, "safe to repeat", and the repeat paid again.

**Cause.** Both clients took a node's word as proof: a refusal, a rejected call, an answer in another chain's name, and in TypeScript also `repeated` and `used`.
In Go a failed dial counted too, though the HTTP client may dial again after it has sent the request once.

**Fix.** A transaction that has been offered to any node is "not taken" only when a verifier shows another under its number, or its key revoked with the number unused.
The signer still offers an empty transaction in place of one that is refused until its deadline, and a later wait learns which of the two ran. `CancelEverything` says unknown once its first transaction is queued. `pay` and the exit codes follow from the client's errors.

**Tests.** Five stories in `internal/lab/cases/cases.json`, with the `denies` stand-ins, for Go, TypeScript and the command line. `client/fate_test.go`, and its counterparts in `sdk/typescript/test/scripted.test.ts`.

**Cost.** A command that is refused until its timeout, as under overload, exits with 4 and not 3. The clients still believe their verifiers about what is posted.

Second reading: traced every "not taken" in both clients and the commands to a transaction that never left, or to a verifier's record. The changed tests were wrong, and the new ones are as strict. `pay` could still call a pending row not sent ([CL13](CL13-another-key-forgot-pending-payments.md)).
