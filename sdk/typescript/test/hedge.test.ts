import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as soon } from "node:timers/promises";
import { hedged } from "../src/hedge.js";

/** Each answer is its own worth. The nodes answer in the order given, once both have been asked; one with none is frozen. */
const cases: [string, { own?: number; next?: number }, "own" | "next"][] = [
  ["the first is frozen", { next: 1 }, "next"],
  ["the first is frozen, and the next takes a part", { next: 0.5 }, "next"],
  ["the next is frozen, and the first takes a part", { own: 0.5 }, "own"],
  ["the next is frozen, and the first refuses", { own: 0 }, "own"],
  ["the next takes a part, and then the first all", { next: 0.5, own: 1 }, "own"],
  ["the first refuses, and then the next takes a part", { own: 0, next: 0.5 }, "next"],
  ["both refuse", { next: 0, own: 0 }, "own"],
];

for (const [name, answers, winner] of cases) {
  test(`a hedged request ends when ${name}`, async () => {
    const give = new Map<string, (worth: number) => void>();
    const ask = (node: string) => new Promise<number>((resolve) => give.set(node, resolve));
    const answerAll = async () => {
      for (const [node, worth] of Object.entries(answers)) {
        await soon();
        give.get(node)?.(worth);
      }
    };
    let stayed = "own";
    const spare = () => {
      void answerAll();
      return { answer: ask("next"), stay: () => (stayed = "next") };
    };
    const { answer, other } = await hedged(new AbortController().signal, 0, { own: () => ask("own"), spare }, Number);
    assert.deepEqual(answer, { status: "fulfilled", value: answers[winner] });
    assert.equal(stayed, winner);
    assert.equal(other?.status, Object.keys(answers).length === 2 ? "fulfilled" : "open");
  });
}
