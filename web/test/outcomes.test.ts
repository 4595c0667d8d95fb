import assert from "node:assert/strict";
import { test } from "node:test";
import { create } from "@bufbuild/protobuf";
import { verifier } from "@tidewell/quayside";
import { failuresOf } from "../src/pages/transactions.js";
import { hasAccount } from "../src/parts/operation.js";

test("an operation that stopped part way is not said to have failed", () => {
  const operations = ["ok", "cut_short", "more", "out_of_work"].map((outcome) => ({ outcome }));
  const failures = failuresOf(create(verifier.TransactionSchema, { operations }));
  assert.deepEqual(
    failures.map(({ outcome }) => outcome),
    ["out_of_work"],
  );
});

test("a refunded deposit names no account", () => {
  const deposit = (outcome: string) =>
    create(verifier.TransactionSchema, { route: verifier.Route.DEPOSIT, operations: [{ kind: "deposit", outcome }] });
  assert.equal(hasAccount(deposit("ok")), true);
  assert.equal(hasAccount(deposit("refunded")), false);
});
