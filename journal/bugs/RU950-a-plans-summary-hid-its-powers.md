# RU950: A plan's summary told only of its payments

Status: fixed

- **Found by** a second reader of the spending controls, as a thief with one owner's key. No release had it.
- **Showed:** a program proposed 198 payments, with an `unguard` and a paying key for a billion among them. `approve` listed every line, and ended with "200 operations, which pay 1.98 USD in all". Nobody reads 100,000 lines.
- **Fix:** the summary names each sort of operation that withdraws or gives a right. A grant's line also says that its loss is only as good as its price, which the proposer chooses.
- **Rejected:** refusing plans that mix payments and rights. An `unguard` hides as well among a thousand grants.
- **Test:** `jobs.TestAnApproverIsToldOfWhatHidesAmongPayments`.
