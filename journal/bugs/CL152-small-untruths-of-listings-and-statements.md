# CL152: a supply was misread for ever, a close was called unsent, and a statement opened in the future

Status: fixed

- **Found by:** A model tester, on 80eb7e1.
- **Showed:** `asset add --supply 5.000` listed 5. `market close` exited with 130 after closing. `statement --since` a later date gave today's balance as the opening one. `withdraw --wait` said that a withdrawal stood which a restore had lost. The example maker panicked on a fill in a listed market.
- **Cause:** The commands passed the point as if the user had stated it. A later round's error lost `ErrUnknown`. Only `--before` was compared with the last block. Every error of the wait got the same words. The maker indexed its genesis markets by any market.
- **Fix:** `amount.Typed` is the one rule for typed numbers. Any error after the first round is an unknown outcome. `--since` must have come. A restore has its own words. The maker passes over other markets.
- **Test:** `TestATypedSupplyOrLotWithTwoReadingsIsNotListed`, `TestACloseThatStopsInALaterRoundIsNotCalledUntaken`, `TestAStatementDoesNotOpenInTheFuture`, `TestAWithdrawalIsNotSaidToStandAfterARestore` and `TestAFillInAMarketThatIsNotQuotedMovesNoQuote`.
