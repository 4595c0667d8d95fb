# AP460: a second phone's fast withdrawals passed through a replaced paper

Status: fixed

- **Found by** a model tester, on 6b263ea, in Chromium.
- **Showed:** one phone replaced the paper. The other's later fast withdrawal was stranded when that phone was lost: the new paper did not find the money, and the old one spent it.
- **Cause:** a purse comes from the paper's secret, and only the phone that made the new paper got a new one.
- **Fix:** a fast withdrawal needs the phone's paper to be a working key of the account. If it is not, the form asks once for the present paper, and takes a purse from that.
- **Cost:** that phone needs the paper for its next fast withdrawal. One that is under way at a replacement stays with the old paper.
- **Test:** "a second phone's fast withdrawal passes through the present paper", in `web/test/app/withdrawals.ts`.

Second reading: in the tester's case, the form refused the old paper and took the new. A new phone then found the money, and the old paper opened nothing.
