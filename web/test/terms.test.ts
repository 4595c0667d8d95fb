import assert from "node:assert/strict";
import { test } from "node:test";
import { bound, estimate, HIGHEST_PRICE, isFarPast, worstPrice } from "../app/src/trade/terms.js";

const rates = { makerRate: 200, takerRate: 100 };

test("an order's bound has each lot's fee rounded up, at the highest rate that it can pay", () => {
  assert.deepEqual(bound({ side: "buy", price: 2600n, lots: 10n }, 1n, rates), { fee: 10n, total: 26_010n });
  assert.deepEqual(bound({ side: "sell", price: 2600n, lots: 10n }, 10n, rates), { fee: 60n, total: 259_940n });
  assert.equal(bound({ side: "sell", price: 2600n, lots: 10n, slippageBps: 0 }, 10n, rates).fee, 30n);
});

test("a worst price rounds towards the best, and stays a price", () => {
  assert.deepEqual([worstPrice("buy", 2550n, 50), worstPrice("sell", 2550n, 50)], [2562n, 2538n]);
  assert.deepEqual([worstPrice("buy", HIGHEST_PRICE, 50), worstPrice("sell", 9n, 10_000)], [HIGHEST_PRICE, 1n]);
});

test("an estimate stops at the limit, or when the order is full", () => {
  const bids = [100n, 99n, 98n].map((price) => ({ price, lots: 3n }));
  assert.deepEqual(estimate({ side: "sell", price: 99n, lots: 9n }, 1n, rates, bids), {
    lots: 6n,
    fee: 2n,
    total: 595n,
  });
  assert.deepEqual(estimate({ side: "sell", price: 1n, lots: 2n }, 1n, rates, bids), {
    lots: 2n,
    fee: 1n,
    total: 199n,
  });
});

test("only a price that gives away over 5% is called far", () => {
  const far = (side: "buy" | "sell") =>
    [94n, 95n, 105n, 106n].filter((price) => isFarPast({ side, price, lots: 1n }, 100n));
  assert.deepEqual([far("buy"), far("sell")], [[106n], [94n]]);
});
