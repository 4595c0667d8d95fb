# PA114: `markets` showed old fees, and `market import` refused a file with a closed market

Status: fixed

- **Found by** a model tester, on 80eb7e1.
- **Showed:** a verifier 50 blocks behind gave old rates with no warning. A desk's growing file was refused once one of its markets had closed.
- **Cause:** the command dropped the answer's freshness, and `Fees` took any verifier's word. A listed row was compared with its status.
- **Fix:** `markets` warns, and `Fees` and `Window` prefer a current verifier. A file's closed markets and genesis assets are passed over.
- **Cost:** one more read with several verifiers.
- **Tests:** `founding.TestAFileKeepsItsClosedMarketsAndTheGenesisAssets` and `client.TestFeesComeFromACurrentVerifier`. The warning was staged on real processes only.
