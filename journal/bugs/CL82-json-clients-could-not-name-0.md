# CL82: generated JSON clients could not ask about account 0 or market 0

Status: fixed

- **Found by** a tester who compared the API with release 0.2.0's manual.
- **Showed:** a generated client that is set to JSON got `invalid_argument` for account 0, market 0 and withdrawal 0. Our own two clients send binary, and the manual's `curl` lines write their zeros.
- **Cause:** [PA60](PA60-a-misnamed-field-got-account-0.md)'s fix also refused a request that left out its subject. Protobuf's encoders leave out every zero.
- **Fix:** only a `null` subject is refused, which no encoder writes. A misnamed field is an unknown one, which is still refused.
- **Test:** `serve.TestAGeneratedJSONClientCanAskAboutNumber0`.
- **Cost:** `GetAccount {}` answers for account 0, as it does in binary.

**Second reading,** on real processes of 86ce690. Each of the verifier's 18 single reads took `{}` as zeros or named what was missing. A null subject, a null in a list, an empty string, a repeated field and one in capitals were refused.

**Second fix.** JSON that names no account, key or withdrawal is refused, unless it comes with `Connect-Protocol-Version`, `connect=v1` or over gRPC. Generated clients send those, and `curl` and `fetch` do not.
In a generated client the field's own value is 0, so nothing is misread. The test is `serve.TestARequestThatNamesNoAccountIsRefused`.

**Cost.** A hand-written program that leaves out a zero there must write it, or send the header. The promise checker was one.

**Third fix.** A missing market, asset or key was still 0. JSON answers left out the numbers of market 0 and asset 0, so a right program that passed one back sent just that request. Answers now give those, and so requests must too.
The tests are `serve.TestARequestThatNamesNoMarketAssetOrKeyIsRefused` and `TestAJSONAnswerGivesMarket0AndAsset0ToPassBackAndNoOtherZero`.

| option | why not |
| --- | --- |
| `optional` in the schema | the same on the wire, but 20 fields of Go's public types become pointers, which breaks every program that reads them |
| write every zero | `"credit": "0"` is true in JavaScript and Python, so a program that tests for a field would misread statements |

**Cost.** A hand-written request that leaves out market 0 or asset 0 on purpose must now write it.
