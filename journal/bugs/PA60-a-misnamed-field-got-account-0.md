# PA60: a misnamed JSON field got another account's or market's data

Status: fixed

- **Found by** a tester who used the API with `curl`.
- **Showed:** `GetAccount {"account_id": 2}` gave account 0's balances, and `GetBook {"symbol": "RTM-USD"}` market 0's book. A misspelt `at_least` was dropped.
- **Cause:** the codec discarded unknown fields, as protobuf advises for old servers, and a missing number is 0, which names a real account.
- **Fix:** the one codec that every service and stream uses refuses an unknown or repeated field, a `null` subject, and a parameter in the URL that the protocol does not define.
  The same kind elsewhere: `genesis.json` and decrees took a repeated field or one in another case, and decrees an unknown one. They now share the proofs' strict reader.
  A CSV heading that is one slip from an absent optional column, such as `refrence`, is refused. The TypeScript client refuses unknown options. TOML was strict already.
- **Tests:** `serve.TestEveryMethodRefusesAMisnamedField`, `TestNoPartOfAJSONRequestIsPassedOver`, `genesis.TestBadFilesNameTheCause` and `sheet.TestAMisspeltOptionalHeadingIsNotPassedOver`.
- **Failed attempt:** it also refused a request that left out its account or market, which stopped generated clients ([CL82](CL82-json-clients-could-not-name-0.md)).
- **Not chosen:** making the fields `optional` and requiring them in binary too. Every earlier client reads account 0 by sending nothing, and would have stopped.
- **Second reading:** on real processes, a field in another case, one under both its names, and misnamed ones on three feeds and through a gateway were all refused.
- **Binary requests** were at first left alone, so that a new client could talk to an old node. Now an unknown field, or one of another type, is refused at any depth (`serve.TestAnUnknownBinaryFieldIsRefused`).
  Encoders write no field that is unset, so a newer client that uses no new one still works. Reserved numbers pass, and so do those from 10,000, which are for later fields that a node may ignore.
- **Cost:** a later release must number such hints so, also between nodes. Nodes before 0.4.0 still pass over everything.

Second reading: no release's request has a field that this one lacks, by the schemas. Eleven commands of 0.3.0 worked against these nodes, on real processes, and so did its gateways.
