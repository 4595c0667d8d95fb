# CL91: a listed asset crashed the released `balance` and `pay`

Status: fixed

- **Showed:** a1dfb71's commands index their genesis's assets by each balance's number. Anyone could stop a carrier's payroll by paying it one unit of a listed asset. They also cut the number to 8 bits, so asset 256 read as USD.
- **Fix:** both `GetAccount` calls keep `balances` to the genesis's assets, and give the rest in `listed_balances`, which that release ignores. Today's clients join the two.
- **Not taken:** a flag in the request would hide balances from anyone who reads with curl and does not know of it.
- **Left:** a statement or a transaction cannot leave lines out and stay true, so the old `statement` and `tx` still fail on a listed asset. The changelog says to upgrade first.
- **Test:** `jobs.TestJobs/a_lane's_life`.
