# RU252: A program's equal payments stop a person's

Status: partly fixed

- **Found by** the developer, as a cost of [CL20](CL20-a-hashed-reference-in-capitals.md)'s checked transfers.
- **Showed:** beside a program that kept paying one payee one amount, `pay` sent an equal row again and again until its timeout, and then called it unknown.
- **Cause:** any equal payment since its check stops a checked transfer. The next check finds that it was another invoice.
- **Fix:** `pay` ends after five such rounds on end that pay nothing. It says why, and exits with 5.
- **Cost:** a sixth round might have got through.
- **Left:** that row cannot be paid until the program pauses. Only a change of the rules would help.
- **Tests:** `jobs.TestPayEndsIfAProgramKeepsMakingAnEqualPayment`. `exchange.TestAProgramsOtherPaymentDoesNotStopACheckedTransfer` is expected to fail.
