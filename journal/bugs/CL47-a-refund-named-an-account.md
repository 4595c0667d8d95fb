# CL47: a refunded deposit was shown as going into account 4294967295

Status: fixed

- **Found by** a tester of the clients.
- **Showed:** `tx` printed that account, and the explorer linked to it.
- **Cause:** the record has 2³²−1 for no account, and both took it for a number.
- **Fix:** neither names an account for a refund. The API's `account` field is unchanged.
- **Test:** `cli.TestARefundedDepositNamesNoAccount`, and "a refunded deposit names no account" in the explorer's tests.
- **Cost:** none.
- **Second reading:** with a full key table, `tx` and the explorer's list and page named no account for a refund. The page still shows its operation, and the list still names a credited deposit's account.
