# CL40: `--since` was advised for one payment, and covered others that were not shown

Status: fixed

- **Found by** a tester of [CL20](CL20-a-hashed-reference-in-capitals.md)'s fix.
- **Showed:** 500 USD had been paid under `1-12` and under `11/2`. `transfer --reference 11-2` named only the first, another invoice, and its `--since` then paid the second again.
  On edition 0, a second key's `pay` advised `--since` and did not show an equal payment. Each in 2 runs of 2.
- **Cause:** both checks returned at their first doubt.
- **Fix:** they give all their doubts together.
- **Tests:** `jobs.TestTransferShowsEveryPaymentThatItsAdviceWouldCover` and `TestASecondKeyIsShownThePaymentThatItsAdviceWouldCover`. Both fail without it.
- **Cost:** a second key reads the statement before it is refused.

## Second reading

A tester who did not write 70abeac ran it with every node as its own process. Both cases above now show the payment, and both tests fail on the commit before.
Five other refusals still hid a row's own payment, and the `--since` that they advised paid it again. Each did so 2 times of 2, and its control did not.

| case | cause |
| --- | --- |
| `--new` named an old payment with no reference, and not a later one with one | the lines were not in order |
| a monthly file's row that was paid by hand was among "11 more rows" | every row is a doubt, and only the first 20 are listed |
| `pay` and `transfer` said "too far back", and left out a recent hashed reference | one reason overwrote the other |
| `pay --rest` of `11-2` named `1-12`, and not `112` | one lookalike is kept for each row |
| a second key paid rows while 200,000 were being checked | lines were shown up to the check's start, and the advice covered up to its end |

**Those five are fixed too.** Rows with the latest payments are listed first, with up to five references for each way of looking alike, and both reasons. The advice covers only what was shown.
Tests, each seen to fail before: `payrun.TestAQuestionShowsTheLatestPaymentsFirst`, `TestAQuestionShowsEveryReferenceThatLooksAlike`, `TestAPaymentTooFarBackDoesNotHideAHashedOne` and `jobs.TestTheAdviceDoesNotCoverAPaymentThatLandedDuringTheCheck`.
A question still names only 20 rows, so `--since` is the user's word for the others.

A tester of that found that the latest equal payment may be another invoice's, while the question asked only whether the payments shown were the rows'. A true "no" then paid twice, in 2 runs of 2.
It now says that there may be more, and asks whether any row has been paid (`payrun.TestAQuestionIsAboutTheRowsAndNotOnlyThePaymentsShown`). No list can be complete, since a year's retainers are all equal.

## Third reading

A tester who wrote neither 22cba33 nor d0238c8 ran the scripts of the second reading on e99f12e. All five refusals now show the row's own payment, and nothing was paid twice.
That tester found the fault of wording above. Two more refusals leave out the row's own payment, but ask the right question, so only a false `--since` pays twice:
of two equal payments under hashed references only the later is named, and rows with hashed references are not listed latest first.
