import assert from "node:assert/strict";
import { test } from "node:test";
import { aliasesOf, invoiceOf, referenceOf } from "@tidewell/quayside";
import { table } from "../../sdk/typescript/test/cases.js";
import { likenessTo, readInvoice, referencesOf } from "../app/src/invoice.js";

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

test("invoices are those of the shared cases", () => {
  for (const { typed, payee, shared, refused, tidy } of table.invoices) {
    if (tidy) {
      assert.equal(readInvoice(typed), tidy);
    } else if (refused) {
      assert.throws(() => readInvoice(typed), new RegExp(refused));
    } else {
      assert.equal(referencesOf(invoiceOf(readInvoice(typed), payee), BigInt(payee)).shared, shared);
    }
  }
});

test("a payment whose number differs in a vowel sign does not make a request paid", () => {
  const likeness = (asked: string, paid: string) =>
    likenessTo(asked, 1n)({ reference: referenceOf(paid), aliases: aliasesOf(paid) });
  assert.equal(likeness("มี.ค. 2570", "ม.ค. 2570"), "loose");
  assert.equal(likeness("जन 2027", "जून 2027"), "loose");
  assert.equal(likeness("INV-7", "inv/07"), "retyped");
});
