import assert from "node:assert/strict";
import { test } from "node:test";
import { create } from "@bufbuild/protobuf";
import { verifier } from "@tidewell/quayside";
import { falseRootsRemoved, holdupOf } from "../src/dispute/holdup.js";

const { BatchSchema, Standing, Verdict } = verifier;

test("a valid root that was removed does not count as a false one thrown out", () => {
  const roots = [
    { verdict: Verdict.VALID, standing: Standing.REMOVED },
    { verdict: Verdict.INVALID, standing: Standing.FINAL },
  ];
  assert.equal(falseRootsRemoved(create(BatchSchema, { roots, removedRoots: 1 })), 0);
});

test("a dispute past its window holds up its own batch and later ones, and no earlier one", () => {
  const overtime = { batch: 2n, reason: "batch 2 is in dispute" };
  const batches = [{ number: 1n }, { number: 2n, overtime }, { number: 3n, overtime }].map((batch) =>
    create(BatchSchema, batch),
  );
  const holdup = { batch: 2n, why: "Batch 2 is in dispute." };
  // Batch 4 is not sealed yet.
  assert.deepEqual(
    [1n, 2n, 3n, 4n].map((batch) => holdupOf(batches, batch)),
    [undefined, holdup, holdup, holdup],
  );
});
