# RU800: a cancel with a key number that does not exist is not refused

Status: fixed

- **Found by** the second reader of [FL701](FL701-a-refusal-needed-two-blocks-within-a-second.md), whose author had suspected it.
- **Showed:** on a healthy devnet with the default blocks of 2 s, `order cancel-all --force --key-number 40000` was sent to the ledger, in both of two runs. It still waited when it was stopped after 200 s, and then called the fate unknown. The order rested. With short blocks it is refused at once.
- **Cause:** a command believes that a key is missing only from a verifier that is two blocks past the ledger's answer, and a cancel waits 1 s at most for reads.
- **Fix:** the second is now only for the first answer. If that is "no such key", a verifier is up, and the command gives it up to 6 blocks to catch up. After that it sends the cancel, as before.
- **Cost:** a cancel by a key that is newer than its verifier's state waits two or three blocks, if its number was typed. Believing sooner would refuse it.
- **Test:** `cli.TestACancelRefusesAMissingKeyNumberAtTheDefaultBlockTime`.
