# RU800: a cancel with a key number that does not exist is not refused

Status: open

- **Found by** the second reader of [FL701](FL701-a-refusal-needed-two-blocks-within-a-second.md), whose author had suspected it.
- **Showed:** on a healthy devnet with the default blocks of 2 s, `order cancel-all --force --key-number 40000` was sent to the ledger, in both of two runs. It still waited when it was stopped after 200 s, and then called the fate unknown. The order rested. With short blocks it is refused at once.
- **Cause:** a command believes that a key is missing only from a verifier that is two blocks past the ledger's answer, and a cancel waits 1 s at most for reads.
- **No fix was tried.** Waiting longer would delay, and believing sooner would refuse, the cancel of a new key whose verifier lags.
- **Test:** `cli.TestACancelRefusesAMissingKeyNumberAtTheDefaultBlockTime`, which is expected to fail.
