import assert from "node:assert/strict";
import { test } from "node:test";
import { Catalog, type verifier } from "@tidewell/quayside";
import { typedNumber } from "../app/src/number.js";

const catalog = new Catalog([{ id: 0, symbol: "USD", decimals: 2 } as verifier.Asset], []);

test("an amount is read as its phone writes numbers, or refused, and never guessed", () => {
  const cents = (text: string, writesComma: boolean) => {
    try {
      return catalog.parseAmount(`${typedNumber(text, writesComma)} USD`).units;
    } catch {
      return "refused";
    }
  };
  for (const [text, withPoint, withComma] of [
    ["1,234.50", 123_450n, 123_450n],
    ["1.234,50", "refused", 123_450n],
    ["1 234.50", 123_450n, 123_450n],
    ["1\u202f234,5", "refused", 123_450n],
    [" .5 ", 50n, 50n],
    ["12,5", "refused", 1250n],
    ["1,250", 125_000n, "refused"],
    ["1,2500", "refused", 125n],
    ["1.250", "refused", "refused"],
    ["12 50", "refused", "refused"],
    ["1.2,50", "refused", "refused"],
    ["0,125", "refused", "refused"],
    ["-5", "refused", "refused"],
  ] as const) {
    assert.deepEqual([cents(text, false), cents(text, true)], [withPoint, withComma], text);
  }
});
