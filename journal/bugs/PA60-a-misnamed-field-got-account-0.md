# PA60: a misnamed JSON field got another account's or market's data

Status: partly fixed

- **Found by** a tester who used the API with `curl`.
- **Showed:** `GetAccount {"account_id": 2}` gave account 0's balances, and `GetBook {"symbol": "RTM-USD"}` market 0's book. A misspelt `at_least` was dropped.
- **Cause:** the codec discarded unknown fields, as protobuf advises for old servers, and a missing number is 0, which names a real account.
- **Fix:** the one codec that every service and stream uses refuses an unknown or repeated field, a `null` subject, and a parameter in the URL that the protocol does not define.
  The same kind elsewhere: `genesis.json` and decrees took a repeated field or one in another case, and decrees an unknown one. They now share the proofs' strict reader.
  A CSV heading that is one slip from an absent optional column, such as `refrence`, is refused. The TypeScript client refuses unknown options. TOML was strict already.
- **Tests:** `serve.TestEveryMethodRefusesAMisnamedField`, `TestNoPartOfAJSONRequestIsPassedOver`, `genesis.TestBadFilesNameTheCause` and `sheet.TestAMisspeltOptionalHeadingIsNotPassedOver`.
- **Failed attempt:** it also refused a request that left out its account or market, which stopped generated clients ([CL82](CL82-json-clients-could-not-name-0.md)).
- **Not chosen:** making the fields `optional` and requiring them in binary too. Every earlier client reads account 0 by sending nothing, and would have stopped.
  Unknown binary fields still pass, so that a new client can talk to an old node during an upgrade.
- **Second reading:** on real processes, a field in another case, one under both its names, and misnamed ones on three feeds and through a gateway were all refused.
- **Left:** an unknown binary field is passed over (`serve.TestAnUnknownBinaryFieldIsRefused`).
