# The rules before 0.2.0

No chain makes blocks under these rules any more, once [it has moved](old-chains.md). Its old blocks still replay under them, so this page keeps how they differ from today's.

## The ranked game

Chains created before 0.2.0 used another protocol, in which 64 larger stakes could make a false root final. Such a chain makes no block
until [it is moved](../docs/operators/operating.md#move-an-old-chain), but its old blocks replay under those rules. It shares R5 to R7 and R10,
with a clock of 130, and differs in the rest:

| | the ranked game |
| --- | --- |
| stakes | Any amount from `min_bond` up. They are ranked: *chartered* first, then larger, then older. Genesis charters up to 8 keys, for one stake each. |
| assertion | Each entry stands alone, and must land within 300 blocks of its fork's first. A fork is one batch's entries on one parent. |
| who plays | The top 64 stakes, the *cover*, play all higher rivals. The rest of the top 512 play only the highest. |
| deciding | If several roots have an asserter 262 blocks after the fork's last assertion, the highest asserter's is final. So a batch takes at most 562 blocks. |
| money | No fine, and no wait for a release. |
| block space | 64 assertions by rank, then moves, one to a slot. There is no R12 or R13. |

## Edition 0

Edition 0 runs only old batches, and the inbox while [a chain is moved](../docs/operators/operating.md#move-an-old-chain). It differs from
edition 1 in these ways:

- There are no references, last blocks, salts or highest fees. The ledger's inbox refuses them. A frame that holds one is `malformed`.
- Every deposit to a public key opens a new account.
- A frame keeps no gas back, so a trade that needs more than was foreseen can leave any later operation `out_of_work`.
- A transfer or a withdrawal costs 2 units of gas, a new account or key 16, and resting nothing. A frame that was accepted before an upgrade
  and is posted after it has declared only that much, so its last operations may answer `out_of_work`.
- The fees for accounts, keys and crowded books go to account 0, and a full key table has no spare keys.
- A withdrawal always needs its fee, and may go to an address that nobody can own.
- A missing fee answers `insufficient_funds`.
- A young key costs nothing.
- Once a step's gas does not fit, no later step of the transaction runs, not even a cancel.
- All markets have `room.orders` in common, for orders, and as much again for the cells of prices. A side of a book takes a cell for each
  price, and one for each different start, of 0 to 7 hex digits, among its prices written with 8. The crowd fee starts at half of either.
- The order in which a `cancel_all` removes follows from the ids and the account's history.
