# CL206: three of the app's sentences misled

Status: fixed

- **Found by** a model tester, on 80eb7e1.
- **Showed:** a withdrawal to another address was called "sent already". Home gave the phone's own request as a hash if its number was not ASCII. A market order's review did not say that its limit can tighten.
- **Cause:** the question about a repeat looks only at the amount, Home showed the posted reference, and the rules count slippage from the best price of their own time.
- **Fix:** the question stays, and says that the address differs. Home looks among the phone's requests. The review says what a better offer does.
- **Test:** `web/test/app/wording.ts`. The review's sentence has none.
