# CL40: `--since` was advised for one payment, and covered others that were not shown

Status: fixed

- **Found by** a tester of [CL20](CL20-a-hashed-reference-in-capitals.md)'s fix.
- **Showed:** 500 USD had been paid under `1-12` and under `11/2`. `transfer --reference 11-2` named only the first, another invoice, and its `--since` then paid the second again.
  On edition 0, a second key's `pay` advised `--since` and did not show an equal payment. Each in 2 runs of 2.
- **Cause:** both checks returned at their first doubt.
- **Fix:** they give all their doubts together.
- **Tests:** `jobs.TestTransferShowsEveryPaymentThatItsAdviceWouldCover` and `TestASecondKeyIsShownThePaymentThatItsAdviceWouldCover`. Both fail without it.
- **Cost:** a second key reads the statement before it is refused.
