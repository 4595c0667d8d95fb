import assert from "node:assert/strict";
import { test } from "node:test";
import { create } from "@bufbuild/protobuf";
import { Catalog, verifier } from "../src/index.js";

const { assets, markets } = create(verifier.GetChainResponseSchema, {
  assets: [
    { id: 0, symbol: "USD", decimals: 2 },
    { id: 1, symbol: "TEU", decimals: 3 },
  ],
  markets: [
    { id: 0, name: "TEU-USD", base: 1, quote: 0, lot: 100n, tick: 5n },
    { id: 1, name: "THIRDS", base: 1, quote: 0, lot: 3000n, tick: 1n },
  ],
});
const shop = new Catalog(assets, markets);

test("amounts are read and written as people write them", () => {
  for (const [text, want] of Object.entries({
    "1,250.50 USD": "1,250.50 USD",
    " 1250.5  usd": "1,250.50 USD",
    "1,000\u00a0USD": "1,000.00 USD",
    "0.100 USD": "0.10 USD",
    "1.250 TEU": "1.250 TEU",
    "184467440737095516.15 USD": "184,467,440,737,095,516.15 USD",
  })) {
    const { asset, units } = shop.parseAmount(text);
    assert.equal(shop.formatAmount(asset, units), want);
  }
  assert.deepEqual(shop.parseAmount("1,250.50 USD"), { asset: 0, units: 125050n });
  assert.equal(shop.formatAmount("usd", -5), "-0.05 USD");
});

test("a doubtful amount is refused with the cause", () => {
  for (const [text, message] of Object.entries({
    "1.250 USD": /ambiguous/,
    "1,25 USD": /decimal mark/,
    "1.250,50 USD": /decimal mark/,
    "-5 USD": /not a number/,
    "1e3 USD": /scientific notation/,
    "0.005 USD": /multiple of 0.01/,
    "5": /an amount and an asset/,
    "5 EUR": /USD, TEU/,
    "184467440737095516.16 USD": /too large/,
  })) {
    assert.throws(() => shop.parseAmount(text), { name: "InputError", message }, text);
  }
});

test("a price is for one whole unit", () => {
  // A lot is 0.1 TEU and a tick is 5 cents a lot, so 50 cents a TEU.
  assert.equal(shop.parsePrice("teu-usd", "12.50"), 25n);
  assert.equal(shop.formatPrice(0, 25), "12.5 USD");
  assert.throws(() => shop.parsePrice(0, "12.75"), /not a multiple of 0.5 USD/);
  assert.equal(shop.parseLots(0, "2.5"), 25n);
  assert.equal(shop.formatLots(0, 25), "2.5 TEU");
  assert.equal(shop.formatPrice("thirds", 2), "0.00666666667 USD");
});
