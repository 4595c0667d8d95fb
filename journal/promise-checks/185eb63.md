# The fence, the marks and the staged leader

A model that wrote none of the changes since 324df42 checked them. [The table](README.md) has each run. They shared 16 cores with other work, at a load average of 80 to 350, with 0% stolen.
Most had `-rate 800`, so none says anything about speed.

**No build with the fence lost anything or gave a wrong answer.** One bug was found, which is older: [SQ860](../bugs/SQ860-an-abandoned-log-is-searched-entry-by-entry.md).

## What is promised of the new code

| promise | checked by | not checked |
| --- | --- | --- |
| A lost log's chunk voids nothing that is accepted later (FENCE-1). | `lost-chunk`, `fence`, `fence-of-five` | |
| An abandoned log never wins, and the fence outlasts its leader. | `fence`, `fence-of-five`, `restored-most` | wrong clocks; a ledger that is restored to below a fence, and then loses sequencers' disks |
| Sequencers upgrade node by node, with the old clients. | `upgrade`, `fence-upgrade` | a gateway of 0.4.0 |
| The staged leader keeps POST-1 to POST-7 and RULE-1 when it is struck. | `busy-leader`, `turns`, `gateways` | its stages were busy, but not shown to be full |
| A near deadline is refused, and no other (SOON-1). | `halt` | under a backlog or a switch |
| Cancels are taken in a long halt (HALT-1), and no more is accepted than a backlog allows. | `halt`, `backlog` | a late inbox; that no hold follows a halt of 12 blocks |
| A restart beside two absent validators goes on, and an old disk waits (MARK-1, MARK-2). | `marks` | liars beside an old disk with a mark; a mark's 10 minutes |
| An empty ledger founds no chain twice. | only read; `rolled-back` and `restored-ledger` come nearest | `first-start` on real processes |
| The ledger's clients back off, and come back in a fraction of a block. | NODE-1 and NODE-2 in `faults`, `outages` and `links` | any proxy, or `Retry-After` |

A second checker, with a load of its own, struck d929b0d at random for 200 s: seven validators, 2 s blocks, 13 rounds and 20 liars.
All 83,636 accepted transactions were posted once, in order, with their bytes in their blocks on each node, and it found nothing broken.

## Controls

The new scenarios can fail. On 324df42, `lost-chunk` had all 120 accepted rivals voided, and `fence` had 29 checks broken.
de07808 is the staged leader before it met the fence, and failed `lost-chunk` in the same way. `marks` and `halt` had no control.

## What was broken on 185eb63

- **NODE-1** in `fence-of-five` is SQ860. On a quieter machine, 324df42 kept to the limit with tails as long.
- **POST-8** there was the scenario's mistake. One disk kept a ticket through a first loss, and all five were lost before it was posted. The judges let only
  the first loss excuse a ticket. They are unchanged, and the scenario now takes the same disks twice.

## What was broken on d929b0d

**POST-4** in `storm`: 6 of 82,758 requests had no answer in 10 s. The cause was not found. It then held on 324df42 and on ae4ed89, side by side on a machine
that was quieter by the end. That clears nothing, so it needs a run on idle cores.

## Tests that were changed

| test | as strict? |
| --- | --- |
| `ledgerclient.TestANodeThatWasAwayGetsWhatIsRecentAndNothingStale` | **No.** It allowed a node that was away 2 transactions. Since 79c75e2 it bounds each transaction's tries instead, at both block times. That follows the design: a queue asks again with up to 4 MiB, where it asked with nothing to spare the link of a node that catches up. |
| the two tests of wrong clocks, in `replication` | Deleted with the clocks. `TestAnAbandonedLogNeverOutranksTheOneThatFollowedIt` is stricter, since it checks what is posted. |
| `TestBranchesFromOneBackupTakeDifferentTerms` | Yes, in three cases for one. |
| the expected failures SQ768, ER114 and LE260 | Stricter: each must now pass. LE260 stays open for a reboot. |
| `loseBlocksBesideLiars` | Yes for a machine that has rebooted, which it now always stages. `marks` has the old disk that keeps its mark, with no liars. |
| `TestNothingIsPostedToALedgerThatLacksBlocksWhichWereSeen`, `TestALedgerThatLostEveryCopyOfAChunk...` | Yes. They leave out only the first fence. |
| `TestAllThatIsAcceptedIsPostedBeforeTheLedgersBacklogIsFull`, which is new | Its assertions are. Its one deadline became one for each step. |
| `intake.TestWhileTheLedgerIsAwayFewSignaturesAreChecked` | It failed, since its filler was a cancel. It now sends a payment, with the same assertions. So a request that begins with a cancel is no longer spared its checks in a stall. |
| the leader's tests of expiry | Yes, or stricter. The deadline is later, so is the block, and most now require that the transaction is accepted. |
| `e2e/released` | Yes. It takes a JSON 0 for a missing field, and any other change still shows. |
| the shared cases in `e2e` | Yes. An order that was not taken need have no last block. |
| `promises` | Yes. A sender stays with its node on `TOO_SOON`, and `escape` asks for reads. WATCH-6 is marked withdrawn, which weakens the list. |
