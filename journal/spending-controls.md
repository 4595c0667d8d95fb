# Spending controls

**The problem.** Tried as a treasury would, a clerk's key paid 500,000 USD alone, and then revoked the owner's. A key could only trade, or do
everything. The statement did not say who had signed.

[The rules](../docs/contributors/controls.md) began from a design on paper. This entry has where they left it, and why. Only the chosen options
were built, so the others were judged by argument.

## Two keys, one signature

| option | why it lost, or won |
| --- | --- |
| two signatures in a transaction | The frame's aggregate has one key for each. Checking another in the rules costs about as much as 100 payments. |
| approve each transaction's hash | A file of 100,000 rows would take 1,588 approvals. |
| **approve the first of a chain of hashes** | One cell for each approver, and one approval for a file. |

The paper had the approval in a transaction's header. As a first *operation* it has an outcome, history keeps it with no change of format, and
no client's sending or forcing had to change. Its hash needs no gas by the byte: the signature has hashed the same bytes already.

## What the paper's design let through

| hole | mend | test |
| --- | --- | --- |
| If two owners approve one withdrawal, or one does so twice, it runs twice. | Steps have numbers, and a sender's must rise. That also says how far a plan has come, with no history. | `TestAStepRunsOnceHoweverOftenItIsApproved` |
| The file comes back from the approver, who may have swapped it. `submit` would sign it, so one key steals everything. | The proposer signs the file. | e2e `bad plans` |
| A guard seats whoever approved it. The thief copies the posted hash, and stays an owner in the honest approver's place. | A guard's plan names its approver. | e2e `a stolen owner` |
| A lone owner's forced `revoke_public_key` bars its own replacement. | No bar stops a guard. | `TestTwoOwnersReplaceTheThirdWhateverItDoes` |
| An `unguard` during the sweep revives the owners' ended orders. | It answers `more` until the sweep is over. | `TestAGuardEndsTheKeysOrdersAndGrantsThatWerePlantedBeforeIt` |
| A restore that loses the first guard leaves one key in charge. | The act's list of revocations also names two owners, with no change to the ledger. | `TestARestoreRepeatsAFirstGuardThatItHasLost` |
| Any account could write a cell for nothing, by approving. | An approval names another key of the account. | `TestOnlyAKeyThatUsesControlsHasACellForThem` |

The numbers' price is that a later plan voids its sender's earlier ones. Binding a plan to the sender's nonces would have done the same for any
transaction, even a cancel, and fixed the route in advance.

**Still open.** If the second owner was added in the lost blocks too, the act has no public key for it, and the account is as it was at the
backup. An approver who is a thief can approve a later step while the sender's are on their way, and so skip some. `submit` reports those.

**A second reading** found no way round the rules. It followed each operation's rights, the clock, which never goes back and so cannot turn a day over twice, and what a restore repeats and voids.
It found two holes in the commands, [RU950](bugs/RU950-a-plans-summary-hid-its-powers.md) and [RU951](bugs/RU951-an-approval-outlasted-its-forced-revocation.md).
If the lost blocks replaced two owners, a restore revokes only one of them, so the other is needed to spend.

## What other accounts pay

The paper put a bit in the keyring. The flag is in the owner's own key cell, which sign-in has already. A paying key is stored as a trading
key with no grants, so a rule that forgets it errs towards refusing. Both fail the usual test of rights, and take a slower path.

A wrong guess: five more cases in the rules' `switch` statements looked free. They added 3 guest instructions to each operation, and broke the
limit on a frame's overhead (4,046,532 of 4,030,463). Behind `default` the same frame took 4,016,836, against 4,023,878 under edition 3.

| heaviest frame | guest instructions | for a unit of gas |
| --- | --- | --- |
| 128 guards that seek and add their third key | 1.3 million | 77 |
| one step of 254 long references | 2.2 million | 370 |
| paying keys' transfers | 3.5 million | 293 |

A paying key's transfer edits one more cell. `BenchmarkPayingKeys` in `internal/core/execute`, with 1.5 million accounts, gave these medians of
15 blocks on a busy machine, whose host withheld under 0.1% of its time:

| ns for a payment | by a full key | by a paying key |
| --- | --- | --- |
| at first | 309 | 574 |
| with the scout fetching that cell | 364 | 443 |

## How long the commands take

`go test ./e2e/jobs -run OneApprovalCovers -full -v` times them on a devnet with 2 s blocks. This is one run on two cores, of which the host
withheld 0.02%. Each command first waits two blocks, so that a verifier that lags cannot hide a payment or a step.

| seconds | 10 rows | 100,000 rows |
| --- | --- | --- |
| `pay --propose` | 4.0 | 5.0 |
| `approve`, which lists the rows | 4.0 | 3.2 |
| `approve --code` | 5.9 | 5.7 |
| `submit` | 6.0 | 8.3 |
