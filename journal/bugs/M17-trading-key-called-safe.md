# M17: a stolen trading key could lose all that its account held

Status: fixed

- **How it showed.** The docs called such a key safe, and its thief sold 5,000,000 credits to itself at 0.01.
- **Cause.** A key that may trade could trade at any price, and in crowded books could burn fees with no trade. The rules know no fair price.
- **Fix.** At first the docs and `--help` only said so. Edition 2 has [grants](../grants.md): the owner signs a price, a loss and a position for each market, and a new trading key places no order without one. `key add` asks for them.
- **Test.** `exchange.TestAStolenTradingKeyCannotEmptyItsAccount` was the expected failure, by trades and by crowd fees. `TestAStolenKeyLosesNoMoreThanItsGrant`, `TestGrantsAtTwoPricesCannotBePumped`,
  `TestCrowdFeesCountAgainstAGrant`, and `jobs.TestAMakerKnowsItsOrdersAndBoundsItsKeys` on real processes.
- **Cost.** Owners must name prices, and renew them. A key from before edition 2, or one added with `--no-limit`, has no limit until it gets a grant.
- **Other options, failed attempts and later readings:** [grants](../grants.md), [edition-1](../edition-1.md), [failed-before](../failed-before.md).

Second reading: held. `TestTwoStolenKeysLoseNoMoreThanTheirGrantsAndNothingOnceRevoked` mixes two keys, two crowded markets, a renewal, forced transactions, starved frames and takeovers of the owner's orders. Keys that were added under edition 1 traded through a real upgrade.
