# CL30: the documented way to settle an unknown fate paid twice

Status: fixed

- **Found by** a tester of the clients.
- **Showed:** a payment's fate was unknown. The user had another transaction posted, as the manual said, found the first "not found", and paid again. The first was then posted too.
  That happened if the other was forced, or if several payments were on their way.
- **Cause:** the manual said that any other transaction of the key settles one. Only its own number does, on its own route, and the errors named neither.
- **Fix:** both clients' errors name the key, the number and the route. The manual gives the right steps, and `tx` repeats the rule when it finds nothing.
  It cannot do more, since an id does not show its number.
- **Tests:** `client.TestAnUnknownFateNamesTheNumberAndRouteThatSettleIt`, and "closing says unknown of what was accepted, and so does a hopeless refusal" in `sdk/typescript/test/scripted.test.ts`.
- **Cost:** none.
- **Second reading:** The error names the key, number and route. After a forced revocation the late transaction was `key_revoked`, and the payee was paid once. The TypeScript case was not rerun.
