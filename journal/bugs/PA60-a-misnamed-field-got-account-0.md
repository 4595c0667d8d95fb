# PA60: a misnamed JSON field got another account's or market's data

Status: fixed

- **Found by** a tester who used the API with `curl`.
- **Showed:** `GetAccount {"account_id": 2}` gave account 0's balances, and `GetBook {"symbol": "RTM-USD"}` market 0's book. A misspelt `at_least` was dropped.
- **Cause:** the codec discarded unknown fields, as protobuf advises for old servers, and a missing number is 0, which names a real account.
- **Fix:** the one codec that every service and stream uses refuses an unknown or repeated field, a missing or `null` subject, and a parameter in the URL that the protocol does not define.
  The same kind elsewhere: `genesis.json` and decrees took a repeated field or one in another case, and decrees an unknown one. They now share the proofs' strict reader.
  A CSV heading that is one slip from an absent optional column, such as `refrence`, is refused. The TypeScript client refuses unknown options. TOML was strict already.
- **Tests:** `serve.TestEveryMethodRefusesAMisnamedField`, `TestAJSONRequestMustSayWhatItIsAbout`, `genesis.TestBadFilesNameTheCause` and `sheet.TestAMisspeltOptionalHeadingIsNotPassedOver`.
- **Cost:** a generated client that sends JSON leaves zeros out, so it must be told to write them. A request whose subject is 0 is parsed twice.
- **Not chosen:** making the fields `optional` and requiring them in binary too. Every earlier client reads account 0 by sending nothing, and would have stopped.
  Unknown binary fields still pass, so that a new client can talk to an old node during an upgrade.
