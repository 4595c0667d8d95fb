# SQ6: a ledger payment was called "not taken", and was made later

Status: fixed

**How it showed.** `LedgerSend` was refused for funds, with `ErrNotTaken`. Once the payer had money, a validator sent the kept bytes, and the user's repeat paid again.

**Cause.** The client decided from three blocks of refusals, while the number was unspent and a ledger transaction never expires. Two more faults were of the same kind:

- `Force` gave the fate of the ledger transaction that carried it. Anyone who has seen a forced transaction can carry it again.
- A client that listed no more ledger nodes than may lie believed them that its number was lost, and signed the payment again under the next.

**Fix.** Funds, fees, a paused inbox and a chain with no reserves are checked before signing, and give `ErrNotTaken`. Every later refusal, and both cases above, give `ErrUnknown`.
A deposit's refund must also go to its own payer before it is believed, since its place in the inbox is one node's word.

**Test.** `e2e.TestALedgerPaymentIsCalledNotTakenOnlyIfItCanNeverLand`.

**Cost.** A payment no longer waits three blocks for money that is on its way. No format changed. An expiry height would let more refusals end as "not taken", and needs a new ledger protocol.

Second reading: read every way out of `include` and `Force`, and found no false "not taken". A deposit's place in the inbox was still one node's word ([CL12](CL12-one-validator-chose-a-deposits-outcome.md)).
