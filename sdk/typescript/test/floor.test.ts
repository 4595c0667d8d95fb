/** What a reader makes of verifiers that disagree on how far the ledger is. */
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { Code, ConnectError, createConnectRouter } from "@connectrpc/connect";
import { createFetchHandler } from "@connectrpc/connect/protocol";
import { Reader, verifier } from "../src/index.js";
import { eventually } from "./devnet.js";
import { vectors } from "./vectors.js";

/** Connects to two verifiers. The one that is asked first is at `heights[0]`, and one at 0 is down. */
async function tellers(t: TestContext, heights: bigint[]) {
  let first: string | undefined;
  const asked = { reads: 0, statuses: 0 };
  const heightAt = (url: string) => heights[new URL(url).host === (first ??= new URL(url).host) ? 0 : 1] ?? 0n;
  const { handlers } = createConnectRouter().service(verifier.VerifierService, {
    getChain: () => ({ chainId: vectors.chain, blockTimeMs: 10n }),
    getVerifierStatus(_, { url }) {
      asked.statuses++;
      return { position: { height: heightAt(url) } };
    },
    getEscrow({ atLeast }, { url }) {
      const height = heightAt(url);
      asked.reads++;
      if (!height || !atLeast || height < (atLeast.verifiedHeight ?? atLeast.height) || atLeast.transactions) {
        throw new ConnectError("not yet", Code.Unavailable);
      }
      return { position: { height } };
    },
    async *watchTrades(_, { url }) {
      yield await Promise.resolve({ height: heightAt(url), next: 10n ** 12n });
    },
  });
  const reader = await Reader.connect({
    verifiers: ["a.test:1", "b.test:1"],
    timeoutMs: 20_000,
    async fetch(url, init) {
      const request = new Request(url, init);
      const handler = handlers.find(({ requestPath }) => request.url.endsWith(requestPath));
      assert.ok(handler);
      const response = await createFetchHandler(handler)(request);
      response.headers.set("Quayside-Chain", vectors.chain);
      return response;
    },
  });
  t.after(() => reader.close());
  return { reader, asked };
}

test("a verifier that keeps naming false heights stops no read at another", async (t) => {
  const heights = [0n, 9n];
  const { reader } = await tellers(t, heights);
  for (const more of [0n, 5n, 10n, 15n]) {
    heights[0] = 10n ** 9n + more;
    await reader.escrow();
  }
  heights[0] = 0n;
  await reader.escrow();
  assert.deepEqual([reader.height, reader.verifiedHeight], [9n, 9n]);
});

for (const height of [9n, 10n ** 9n]) {
  test(`a feed's false position at block ${height} stops no read at another`, async (t) => {
    const heights = [height, 9n];
    const { reader } = await tellers(t, heights);
    const feed = reader.watchTrades({ from: 0 });
    await feed.next();
    await feed.return();
    heights[0] = 0n;
    await reader.escrow();
    assert.equal(reader.height, 9n);
  });
}

test("a read waits for a height that two verifiers had reached", async (t) => {
  const heights = [100n, 110n];
  const { reader, asked } = await tellers(t, heights);
  for (const height of [100n, 100n, 110n, 110n]) {
    heights[0] = height;
    await reader.escrow();
  }
  await eventually(() => asked.statuses === 2);
  await reader.status();
  await reader.status();
  heights.splice(0, 2, 0n, 9n);
  asked.reads = 0;
  const read = reader.escrow();
  await Promise.race([read, eventually(() => asked.reads > 4)]);
  heights[1] = 111n;
  assert.equal((await read).position?.height, 111n);
});
