import assert from "node:assert/strict";
import { test } from "node:test";
import { countdown, duration, minute, moment } from "../src/format.js";
import { wholeNumber } from "../src/route.js";

test("times read well from milliseconds to a week", () => {
  const times = [850, 2000, 9960, 59_600, 545_000, 3_605_000, 604_000_000];
  assert.deepEqual(times.map(duration), ["850 ms", "2 s", "10 s", "1 min", "9 min 5 s", "1 h", "6 d 23 h"]);
  assert.deepEqual(times.map(countdown), ["0:01", "0:02", "0:10", "1:00", "9:05", "1 h", "7 d"]);
});

test("a time of day names its zone", () => {
  assert.match(moment(1.8e12), /\d\d:\d\d:\d\d [A-Z]/);
  assert.match(minute(1.8e12), /\d\d:\d\d [A-Z]/);
});

test("a number is read exactly, or not at all", () => {
  const texts = ["0", "1,464,932", "18446744073709551615", "18446744073709551616", "1,2", "-1", "1e3", ""];
  assert.deepEqual(
    texts.map(wholeNumber).map(String).join(" "),
    `0 1464932 ${2n ** 64n - 1n}${" undefined".repeat(5)}`,
  );
});
