# A sequencer borrows a peer's state

## The problem

A sequencer with an empty disk took a verifier's last final state, and replayed the window since. At a million a second that is 600 million transactions.
Its posted state ran at 0.8 µs each on [separate machines](separate-machines.md), so it would gain a quarter of a second each second, and need 40 minutes. That is arithmetic, and was not run.
Its own checkpoint can be 12 full blocks old, and a pause leaves it behind in the same way.

## The options

| option | verdict |
| --- | --- |
| a verifier's recent image, as under a long window | It needs a verifier that is trusted and keeps up, and is still a batch or more behind. |
| a peer's checkpoint file | It costs the peer no copy, but leaves up to 12 full blocks to replay. |
| a peer's state at its next block | Chosen. Sequencers already take each other's word for the log and its signatures. |

The borrower goes on replaying while it downloads, unless it has no state. So a thin link costs it little, and it keeps whichever is further.
A peer lends only if it is ahead by 4 transactions for each key, or 4 million. 3 million accounts take 198 MB, which is less than the blocks of that lead.

## Measured

With 3 million opening accounts and no orders, in one process on two cores of a busy machine, over loopback with no TLS. Steal was under 0.1%.

| three runs | copy at the lender | transfer and load | table of keys |
| --- | --- | --- | --- |
| seconds | 0.82, 0.22, 0.11 | 0.71, 0.77, 0.33 | 0.46, 0.25, 0.21 |

So a borrower should start one or two blocks behind.

On real processes, once, `bench cluster --accounts 100000 --rate 80000 --duration 100s --ledger 1 --verifiers 1` had a follower paused for 65 s, which is 5.2 million transactions.
It had a peer's state 0.9 s after it woke, and the audit found no violation. The machine had twice as much work as cores, and steal was under 0.1%. No cluster was run at a million a second.

## Wrong guesses

- The borrower first checked the ledger's half against the next header. That cost a block's wait, and the next block proves it anyway.
- Lending nearly undid the cure for forged transactions, which restarts each sequencer with no checkpoint: it would have taken a peer's forged state. So a node with a log and no checkpoint borrows nothing.

## A young chain

A sequencer with no checkpoint waited up to 10 s at each verifier's limit on snapshots, only to hear that no batch was final. A verifier now says that first.

## Second reading

No wrong answer was found. Only the first row was run.

| case | verdict |
| --- | --- |
| a loan that is cut short, and the table of signers | None is taken, and the table follows a whole one: `posted.TestALoanThatIsCutShortIsNotTakenAndTheSignersFollowAWholeOne`. No reader keeps an old table. |
| a stale lender | Its state is right for its block, and the borrower is not synced until it has the tip. |
| a restore | The protocol's name has the signing id, so no state passes between histories. |
| an upgrade | A lender that cannot run the next block's rules lends nothing. |
| a failover | The lender's list of recent chunks is sent and not used. So a borrower that then leads gives later heights in its marks, which the API allows. |
| unchecked frames, or damaged memory | Nothing checks the cells against a root, so these pass to the borrower. An empty disk therefore no longer cures a forged state, and only a removed checkpoint does. |
