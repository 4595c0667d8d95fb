# K4: two programs were told that they had paid, and the payment ran once

Status: fixed

**How it showed.** Two TypeScript programs signed equal payments with one key, and the first answer to one was lost. Both were told that they had paid.

**Cause.** Equal signatures cannot be told apart. Imported keys already sign with randomness, but a key without `signAfresh` took a `repeated` or `used` after a lost answer for its own.
The command line had the same fault: `--force` found an equal transaction in the inbox, waited for it, and reported it as its own. The Go client believed a record with no signature tag.

**Fix.** Such a key is told that it paid only if the sequencers accepted its copy first, in the log that posted it. Otherwise its fate is unknown, and so is that of a record with no tag.
A forced transfer, withdrawal or order that finds its equal waiting still sends nothing, and exits with 4.

**Tests.** "a key whose signatures never differ is told that it paid only if its copy came first" in `sdk/typescript/test/scripted.test.ts`, and the repeated `--force` in `e2e/jobs/faults_test.go`.

**Cost.** A key without `signAfresh` gets more unknown fates, and rests on the sequencers' word for being first.

Second reading: a sequencer that told both that they came first still fooled them ([CL11](CL11-a-sequencer-tells-twins-both-paid.md)).
