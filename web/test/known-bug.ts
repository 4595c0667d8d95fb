/** The tests of bugs that are still open, as package knownbug runs them in Go. */
import assert from "node:assert/strict";
import { appendFile } from "node:fs/promises";

/** Runs a body that asserts the right behaviour. A pass fails the test, and so does a failure without the symptom. */
export async function expectKnownBug(id: string, symptom: string, body: () => Promise<void>): Promise<void> {
  try {
    await body();
  } catch (error) {
    if (!String(error).includes(symptom)) {
      throw error;
    }
    const report = process.env.QUAYSIDE_KNOWN_BUGS_REPORT;
    return report ? appendFile(report, `known bug ${id} showed in the web tests\n`) : undefined;
  }
  assert.fail(`known bug ${id} did not show: if it is fixed, make this an ordinary test`);
}
