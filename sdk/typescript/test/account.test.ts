import assert from "node:assert/strict";
import { test } from "node:test";
import { formatAccount, parseAccount } from "../src/index.js";

test("an account's number is read with or without its letter, and refused with a wrong one", () => {
  assert.equal(formatAccount(1234n), "1234Y");
  for (const text of ["1234Y", "1234y", "1234-Y", "001234Y", "1234"]) {
    assert.equal(parseAccount(text), 1234n);
  }
  for (const text of ["1243Y", "1235Y", "1234X"]) {
    assert.throws(() => parseAccount(text), /typing error/);
  }
  for (const text of ["", "Y", "1e3", "18446744073709551616"]) {
    assert.throws(() => parseAccount(text), /is not an account's number/);
  }
});
