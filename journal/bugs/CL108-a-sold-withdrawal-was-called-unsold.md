# CL108: A sold withdrawal was called unsold, and a lapsed quote was believed

Status: fixed

- **Found by** a model tester, on 80eb7e1.
- **Showed:** a second try that found no quote said "not sold" while the first offer was open, or bought. A stopped provider's quote on a cut-off verifier won over a current "no provider". `withdrawal --fast` failed after a sale if its output did.
- **Cause:** any failure of the first quote was final. A stale answer ranked with a partial one. The command did not count a sale as moving money.
- **Fix:** all three clients wait out any earlier offer, counted from a current verifier. They prefer a current answer, and take no quote from a stale one. The command counts the sale.
- **Cost:** "unsold" for want of a quote takes 18 blocks.
- **Tests:** `client.TestNoQuoteDoesNotMeanThatAnEarlierOfferIsUnsold` and `TestAStaleVerifiersQuoteIsNotBelieved`, and their likes in Python and TypeScript. The exit code was staged on real processes only.
