import assert from "node:assert/strict";
import { test } from "node:test";
import { create, type MessageInitShape } from "@bufbuild/protobuf";
import { Catalog, verifier } from "@tidewell/quayside";
import { cell } from "../app/src/statement/csv.js";
import { monthsBetween, readMonth } from "../app/src/statement/month.js";

type Page = MessageInitShape<typeof verifier.GetStatementResponseSchema>;

const catalog = new Catalog([create(verifier.AssetSchema, { symbol: "USD", decimals: 2 })], []);
const march = { id: "2027-03", name: "March 2027", since: Date.UTC(2027, 2), before: Date.UTC(2027, 3) };
const line = {
  timeMs: BigInt(march.since + 1500),
  height: 4n,
  transaction: 6n,
  reason: "transfer",
  counterparty: 9n,
  debit: 50n,
  balance: 123_400n,
  reference: "A-1 @9",
  signer: 3n,
  approver: 8n,
};
const first = {
  from: 5n,
  next: 7n,
  more: true,
  opening: [{ amount: 123_450n }],
  closing: [{ amount: 123_400n }],
  lines: [line],
};
const last = {
  from: 7n,
  next: 8n,
  opening: first.closing,
  closing: first.closing,
  timeMs: BigInt(march.before),
  position: { height: 33n },
};

function read(...pages: Page[]) {
  const statement = () => Promise.resolve(create(verifier.GetStatementResponseSchema, pages.shift()));
  return readMonth({ catalog, statement }, 3n, march);
}

test("an earmark's note has its step, and no credit or debit", async () => {
  const earmark = { reference: "=A-2", payer: 3n, payee: 9n, remaining: 70n };
  const note = { timeMs: line.timeMs, reason: "earmark", balance: line.balance, earmark, earmarkStep: 70n };
  const { file } = await read({ ...first, lines: [line, note] }, last);
  const rows = (await file.text()).split("\n");
  assert.equal(rows[3], "2027-03-01T00:00:01Z,0,0,,earmark,,USD,,,1234.00,,,,,,,,,,'=A-2,3,9,0.70,0.70");
});

test("a month that has ended closes at its end, and any other says that it has not", async () => {
  const { file } = await read(first, last);
  assert.equal(file.name, "statement-3-2027-03.csv");
  assert.deepEqual((await file.text()).split("\n").slice(1), [
    ",,,,opening balance,,USD,,,1234.50,,,,,,,,,,,,,,",
    "2027-03-01T00:00:01Z,4,6,,transfer,9,USD,,0.50,1234.00,A-1 @9,A-1,,,,,,3,8,,,,,",
    "2027-04-01T00:00:00Z,,,,closing balance,,USD,,,1234.00,,,,,,,,,,,,,,",
    "",
  ]);
  const early = await read(first, { ...last, timeMs: last.timeMs - 1n });
  assert.equal(early.file.name, "statement-3-2027-03-so-far.csv");
  assert.match(await early.file.text(), /\n,33,,,closing balance/);
});

test("pages that do not add up give no file", async () => {
  for (const pages of [
    [{ ...first, lines: [] }, last],
    [{ ...first, lines: [{ ...line, debit: 49n }] }, last],
    [first, { ...last, from: 8n }],
    [first, { ...last, opening: [] }],
  ]) {
    await assert.rejects(read(...pages), /does not add up/);
  }
});

test("no cell can be a formula, wherever a spreadsheet splits it", () => {
  const cells = ["=1+1", "INV-7", "a;@b", ' "-2', "a,,+b", "x\t＝y"];
  assert.deepEqual(cells.map(cell), ["'=1+1", "INV-7", "a;'@b", `" ""'-2"`, `"a,,'+b"`, "x\t'＝y"]);
});

test("months run back across a year's end, in UTC", () => {
  const months = monthsBetween(Date.UTC(2027, 0) - 1, march.since);
  assert.deepEqual(
    months.map(({ id }) => id),
    ["2027-03", "2027-02", "2027-01", "2026-12"],
  );
  assert.deepEqual(months[0], march);
});
