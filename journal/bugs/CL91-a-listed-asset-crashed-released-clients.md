# CL91: a listed asset crashed the released `balance` and `pay`

Status: fixed, within a stated limit

- **Showed:** a1dfb71's commands index their genesis's assets by each balance's number. Anyone could stop a carrier's payroll by paying it one unit of a listed asset. They also cut the number to 8 bits, so asset 256 read as USD.
- **Fix:** both `GetAccount` calls keep `balances` to the genesis's assets, and give the rest in `listed_balances`, which that release ignores. Today's clients join the two.
- **Not taken:** a flag in the request would hide balances from anyone who reads with curl and does not know of it.
- **Left:** statements, orders and transactions cannot leave lines out and stay true. The old `statement` says that its lines do not add up, and `order list` panics on an order in a listed market. The changelog says to upgrade first.
- **Test:** `jobs.TestJobs/a_lane's_life`. That release's `balance`, `balance --ledger` and `pay` were also run on an upgraded chain, for holders of listed assets.
