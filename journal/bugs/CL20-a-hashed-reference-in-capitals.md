# CL20: a paid file was paid again once its references were retyped

Status: partly fixed

- **Found by** a tester of the clients. The developer, by reading, found the cases of two spellings in one file, and of a run that goes on.
- **Showed:** `Rechnung März 2027` was paid, and then `RECHNUNG MÄRZ 2027` too, by `pay` and by `transfer`, with exit 0. So was `INV20270142` after `INV-2027-0142`,
  any retyping once 50,000 lines had passed or history was short, and a spelling that another key or the inbox had on its way.
- **Cause:** the chain compares references exactly. The commands guessed spellings and read the statement, and took whatever they could not see there for unpaid.
- **Fix:** the state has the payee and amount under every remembered reference, however short history is, and `ListReferences` now gives them. A row that equals none of those is new.
  One that equals some is paid unasked only if each of their references can be read, in the file or the statement, and differs in more than case, punctuation or zeros. Otherwise it needs `--since N`.
  The commands first wait for what the sequencers and the inbox hold from any of the account's keys. A run that goes on checks the payments made since it began. Rows of one file are compared with each other, and with its journal.
- **Tests:** `e2e/jobs/retyped_test.go`, `internal/user/payrun/lookalike_test.go` and `exchange.TestPagesListEachReferenceOnceThoughOthersAreForgottenBetweenThem`.
  `client.TestAVerifierThatCannotListReferencesIsCalledTooOld` holds the message for a verifier that lacks the call.
- **Cost:** a regular payment of one amount to one payee needs `--since` each time, if an earlier one of the last 90 days is hashed, beyond 50,000 lines or beyond history. `1-12` and `11-2` look alike.
  The API has one more call, and `transfer` one more flag. Each command reads its account's references, 16,384 to a call, and asks the ledger about each key with full rights.
  `--force` waits 2 s for silent sequencers.
- **Failed attempts:** asking about an equal hashed payment only if the new reference was in one case missed `Gmbh` for `GmbH`. Comparing only the rows that had left the file missed a retyped row beside its paid one.
- **Second reading:** on real processes, all of 70,000 rows that equalled hashed or old payments were asked about, in 5.1 s against 3.8 s before. Three cases still paid twice:
  `--rest`, advised for one row, covered others that were never shown; a `--since` beyond the last transaction turned the check off; and a run that went on missed a transfer with no reference.
  Now all questions are shown together, only `--since` answers for an unreadable reference, it must be posted already, and such transfers are checked (`jobs.TestNoAnswerCoversMoreThanWasAsked`, seen to fail with each of the four undone).
  A tester of the fix then repeated an unfinished run with the `--rest` or `--new` that had begun it, and a row that had been paid by hand meanwhile was paid again. Only `--since` now answers for such payments
  (`jobs.TestTheAnswersThatBeganARunDoNotCoverPaymentsMadeMeanwhile`).
  That tester also found two faults in the change that showed `pay`'s questions together. A `--since` that was advised for one doubt silenced another that had not been shown: a payment from before the upgrade,
  or a posted spelling while the sequencers held transactions. Both commands now show all. And `pay` did not wait for a forced transfer with no reference.
  `--new` and `--rest` still counted as fresh answers if the last try never passed its checks, or the file had been saved again: [CL39](CL39-an-answer-covered-a-later-payment.md).
- **Rejected:** asking about every row when history is short would ask always, since a busy chain writes 250 GB of it a day.

## What was left

Two spellings were both paid if the second is checked while the first is signed and no node reports it: two keys send at the same moment, the first is held up on its way,
or the second is forced while the sequencers that hold the first are silent. `jobs.TestTwoKeysThatSendTwoSpellingsAtOncePayOnce` shows it.

No check by a command can fix that. The second command gets the very answers that it would get if the first had never run, and on those it must pay. Nothing can be taken back once both are posted.

Only the rules see both, and they compare bytes, so both spellings would have to be posted as one folded text. We did not do that. Ids that differ only in case or punctuation could then never both be paid,
a payee would see text that nobody wrote, and the commands would no longer meet the libraries, which post what they are given. A second, folded reference beside the first would not help:
the operations of a transaction succeed or fail each by itself.

## The fix in the rules

A transfer now carries its looser spellings as [aliases](../aliases.md), in the same operation as its reference, and edition 2 refuses one that an equal payment has carried. `--since`, `--rest` and `--new` are gone, and the tests that are named for them above.
That test paid twice with the new commands on rules that ignored aliases, and passes with the rule. A payment with no aliases, as a program may send, is still guarded only by the commands' checks.

Second reading: those checks cannot see one that another key sends at the same moment, and both are paid. `jobs.TestASpellingWithNoAliasesThatAnotherKeySendsAtOnceIsPaidOnce` shows it.
The rules read no text, and cannot demand aliases without stopping every earlier program.
Before edition 2, a spelling in capitals that landed in the middle of a check was taken for the row's own payment, and so was no doubt (`payrun.TestAVariantThatLandsDuringTheCheckIsADoubt`). It now is.

## Why programs still compare exactly

What is left is a program's plain `Pay`, which release 0.2.0 promises to compare exactly. In the failing test the outcome is that of the command going first, and such a `Pay` would be made a week later too.
So the only fix is to refuse it, by aliases that the libraries add unasked or that the rules make from the text. We ran 10,000 distinct ids of one payee and amount through that rule:

| ids | refused, with all aliases | with the first alone |
| --- | --- | --- |
| a decimal counter | 0 | 0 |
| `ORD-7-12`, with 20 lines to an order | 441 | 0 |
| a counter in base 62 | 6,112 | 6,112 |

A transaction of 256 payments would also run out of work after 64 to 128. Programs make their ids and do not retype them, so they would lose more than they gain. Aliases that are recorded and never refuse change nothing for the payment that comes second.

One more rule was weighed, on paper: a payment with no aliases leaves a mark for its payee and amount, which refuses only a later payment that has aliases. That would pass the failing test, where the program lands first.
It does nothing if the command lands first, which is as likely. And the mark is an alias, so it doubles the work of every program's payment, from 16 to 32. It was not built.

## Edition 3: a table of recent payments

On 80eb7e1 a model tester had `transfer` and another key's plain transfer pay 12 of 12 invoices twice. The rules now fold readable references themselves, and refuse a payment for a recent one **of the other sort**: one with aliases, the other without.
That covers both orders of arrival, and programs' ids never meet each other, so none of the counters above is refused. The commands' own check covers what is older.

The table has a fixed size, so it needs no index, no forgetting and no fee, and a payment still costs 16 gas. The dearest takes 813 instructions for each unit, up from 681, of 1,300 allowed. The state grows by 16 MB at most.
A program that pays the same payee the same amount as a person lately has, under a reference that folds alike, is now refused, and needs aliases and `after` to go on.

That test now passes, as does `exchange.TestTwoSpellingsPayOnceIfEitherHasAliases`.

## Edition 3: hashes, and checked transfers

That table missed a hashed reference, spellings that share only a second or third alias, and a payment that four others had pushed out of its row.

- **All hashes now fold alike.** So equal hashed payments of the two sorts meet, in either order.
- **The commands and the app mark their transfers as checked.** They have compared all payments before `after`, so the rules need compare no text: any later equal payment without aliases stops them.
  A second table has those. If a row has turned over since `after`, the transfer is refused too, but only if its payer has made such a payment meanwhile. Without that condition strangers could stop anybody's payments.

`jobs.TestASpellingWithNoAliasesThatAnotherKeySendsAtOnceIsPaidOnce` now has four pairs of spellings. `exchange.TestHashedSpellingsPayOnceIfOneHasAliases` and `TestACheckedTransferMissesNoEqualPaymentSinceItsCheck` have the rules.

**Cost.** The dearest payment takes 861 instructions for each unit. The two tables share the 16 MB, so the first forgets twice as soon: with 16 MB each, the worst state passed the promised 36 GB. Native speed was not measured. A person is stopped, and `pay` tries again, for as long as a program keeps paying that payee that amount.
The app asks about any equal payment that a program has made in 90 days.

**Rejected,** on paper: the libraries could send aliases as mere hints with every payment. That misses earlier releases and other languages, and makes the table forget sooner.

**Left.** Under edition 2 no check by a client can close the race, as shown above, and a sequencer's would miss a forced transfer: `jobs.TestUnderEdition2ASpellingThatAnotherKeySendsAtOnceIsPaidOnce` is expected to fail.
A program's plain payment that comes second is still compared exactly, as its manual says, unless the first table has the other.

**Second reading.** On real processes under edition 3, a program paid `INV20270142` after `transfer` had paid `INV-2027-0142`. `exchange.TestAPlainPaymentThatComesSecondMeetsEverySpelling` is expected to fail.
The two new rules also refuse unrelated payments: [RU251](RU251-a-hashed-invoice-stops-a-programs-long-ids.md) and [RU252](RU252-a-programs-equal-payments-stop-a-persons.md).
Their files say how both rules were narrowed: hashes now meet only by a hint, and a checked transfer passes a payment that is plainly another.
