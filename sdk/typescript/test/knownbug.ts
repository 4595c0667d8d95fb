import { appendFileSync } from "node:fs";
import type { TestContext } from "node:test";

/** Names an open bug that a test has met, in its log and in the list that Go's package knownbug keeps. */
export function reportKnownBug(t: TestContext, id: string) {
  const line = `known bug ${id} showed in ${t.name}`;
  t.diagnostic(line);
  const report = process.env.QUAYSIDE_KNOWN_BUGS_REPORT;
  if (report) {
    appendFileSync(report, `${line}\n`);
  }
}
