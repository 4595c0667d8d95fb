import assert from "node:assert/strict";
import { test } from "node:test";
import { create } from "@bufbuild/protobuf";
import { verifier } from "@tidewell/quayside";
import { falseRootsRemoved, holdupOf } from "../src/dispute/holdup.js";
import { Story } from "../src/dispute/story.js";
import { stageOf } from "../src/pages/batches.js";

const { BatchSchema, GetDisputeResponseSchema, PostedState, Standing, Verdict } = verifier;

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

test("a valid root after a false one is called neither false, unchecked nor final", () => {
  const batch = create(BatchSchema, { finalHeight: 9n, trueRoot: "aa", finalRoot: "aa", state: PostedState.CLAIMED });
  const { tone, text } = new Story(create(GetDisputeResponseSchema), batch).headline();
  assert.equal(tone, "bad");
  assert.match(text, /an earlier batch/);
  assert.deepEqual(stageOf(batch), { word: "after a false root", tone: "bad" });
  assert.equal(stageOf({ ...batch, trueRoot: "" }).word, "not yet checked");
  assert.equal(stageOf({ ...batch, finalRoot: "bb" }).word, "false root final");
  assert.equal(stageOf({ ...batch, state: PostedState.FINAL }).word, "final");
});

test("a batch whose backings an act voided is not called undisputed", () => {
  const batch = create(BatchSchema, { state: PostedState.FINAL, voidedHeight: 21n });
  assert.match(new Story(create(GetDisputeResponseSchema), batch).headline().text, /voided its backings in block 21,/);
});
