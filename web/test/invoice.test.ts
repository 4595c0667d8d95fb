import assert from "node:assert/strict";
import { test } from "node:test";
import { readInvoice } from "../app/src/invoice.js";

// A request's number is read on the payee's phone, and again on the payer's.
test("an invoice number reads the same a second time, and as the command line reads it", () => {
  for (const [pasted, read] of [
    ["INV \u200b 7", "INV 7"],
    ["INV \u200e\u200f 7\n", "INV 7"],
    ["INV\ufeff7", "INV7"],
    ["INV\u00857", "INV 7"],
    ["INV\t\u00a07", "INV 7"],
    ["Cafe\u00ad\u0301 7", "Caf\u00e9 7"],
  ] as const) {
    assert.deepEqual([readInvoice(pasted), readInvoice(readInvoice(pasted))], [read, read]);
  }
});
