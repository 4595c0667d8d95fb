# FL701: a test's refusal needed two blocks within a second

Status: fixed

- **Found by** a developer's repeated runs. `jobs.TestAMakerKnowsItsOrdersAndBoundsItsKeys` failed 2 of 4 on overloaded cores: a cancel with a `--key-number` that does not exist was sent, and not refused.
- **Cause:** in the test. The command believes that a key is missing only from a verifier that is two blocks past the ledger's answer, and a cancel waits 1 s at most for reads.
- **Fix:** that step is now `cli.TestACancelRefusesAKeyNumberThatDoesNotExist`, with the same command, exit code and words. It has a real ledger, and a stand-in verifier that is already far enough ahead.
- **What remains:** its four local calls still have that second by the wall clock.
- **By reading,** with blocks of 2 s the refusal can hardly ever come in time. The cancel is then sent, as it is when no verifier answers, and a forced one costs its fee. A number that is another key's is refused at once.

Second reading: the new test fails with the refusal taken out, and `verifier`'s own tests check a real `not_found`. But no test now joins the command to a real verifier, and the fault that the old one met is also the product's: [RU800](RU800-a-missing-key-number-is-not-refused.md).
