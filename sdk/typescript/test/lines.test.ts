/** Slow lines and outages, on a clock that the test moves, and the end of a feed on a real connection. */
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { test, type TestContext } from "node:test";
import { setImmediate as yieldTurn } from "node:timers/promises";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";
import { create, toBinary } from "@bufbuild/protobuf";
import { Code, ConnectError, createConnectRouter, type ServiceImpl } from "@connectrpc/connect";
import { createFetchHandler, encodeEnvelope } from "@connectrpc/connect/protocol";
import { Client, Reader, sequencer, transfer, verifier } from "../src/index.js";
import { vectors } from "./vectors.js";

const chain = { chainId: vectors.chain, blockTimeMs: 10n, markets: [{ name: "LAX-USD" }] };
const key = { publicKey: vectors.publicKey, sign: () => Promise.resolve(new Uint8Array(64)) };
const down = () => new ConnectError("it is restarting", Code.Unavailable);
const wait = (ms: number) => new Promise((wake) => setTimeout(wake, ms));
const PIECE_BYTES = 8 << 10;

interface Line {
  verifier?: (host: string) => Partial<ServiceImpl<typeof verifier.VerifierService>>;
  bytesPerMs?: number;
}

/** Returns a client of two verifiers and a sequencer, and a function that lets time pass until a promise settles. */
async function behind(t: TestContext, { verifier: script, bytesPerMs = Infinity }: Line) {
  let now = 0;
  t.mock.timers.enable({ apis: ["setTimeout"] });
  t.mock.method(performance, "now", () => now);
  async function run<T>(work: Promise<T>): Promise<T> {
    const over = work.then(
      () => true,
      () => true,
    );
    while (!(await Promise.race([over, yieldTurn(false)]))) {
      assert.ok(now < 600_000, "it made no progress in ten minutes");
      now += 10;
      t.mock.timers.tick(10);
    }
    return work;
  }
  const fetch: typeof globalThis.fetch = async (url, init) => {
    const request = new Request(url, init);
    for (let left = (await request.clone().arrayBuffer()).byteLength; left > PIECE_BYTES; left -= PIECE_BYTES) {
      await wait(PIECE_BYTES / bytesPerMs);
      init?.signal?.throwIfAborted();
    }
    const router = createConnectRouter()
      .service(verifier.VerifierService, {
        getChain: () => chain,
        findReferences: () => ({}),
        findKeys: () => ({ keys: [{ openedAccount: true }] }),
        ...script?.(new URL(request.url).hostname),
      })
      .service(sequencer.SequencerService, {
        nextSequence: () => ({ sequences: [0n] }),
        submit: ({ transactions }) => ({
          receipts: transactions.map(() => ({ status: sequencer.Receipt_Status.POSTED })),
        }),
      });
    const handler = router.handlers.find(({ requestPath }) => request.url.endsWith(requestPath));
    assert.ok(handler);
    const { status, headers, body } = await createFetchHandler(handler)(request);
    headers.set("Quayside-Chain", vectors.chain);
    const line = new TransformStream<Uint8Array, Uint8Array>({
      async transform(chunk, next) {
        for (let at = 0; at < chunk.length; at += PIECE_BYTES) {
          await wait(PIECE_BYTES / bytesPerMs);
          init?.signal?.throwIfAborted();
          next.enqueue(chunk.subarray(at, at + PIECE_BYTES));
        }
      },
    });
    return new Response(body?.pipeThrough(line), { status, headers });
  };
  const client = await run(Client.connect({ sequencers: ["s0:1"], verifiers: ["v0:1", "v1:1"], fetch }));
  t.after(() => client.close());
  return { client, run };
}

test("a backlog goes up a line that is too slow for one full request", async (t) => {
  const { client, run } = await behind(t, { bytesPerMs: 125 });
  const signer = await run(client.signer(key));
  const payments = Array.from({ length: 256 }, () => transfer(1, { asset: 0, units: 1000 }));
  const all = Array.from({ length: 1000 }, async () => (await signer.send(payments)).posted());
  await run(Promise.all(all));
});

test("a long answer comes down a slow line", async (t) => {
  const lines = Array.from({ length: 200 }, () => ({ reference: "x".repeat(10_000) }));
  const { client, run } = await behind(t, { bytesPerMs: 125, verifier: () => ({ getStatement: () => ({ lines }) }) });
  assert.equal((await run(client.statement(1))).lines.length, lines.length);
});

test("a feed waits for the verifier that has its history", async (t) => {
  let restarts = 5;
  const { client, run } = await behind(t, {
    verifier: (host) => ({
      async *watchTrades() {
        await wait(0);
        if (host === "v0" || restarts-- > 0) {
          throw host === "v0" ? new ConnectError("dropped", Code.OutOfRange) : down();
        }
        yield { next: 1n };
      },
    }),
  });
  assert.equal((await run(client.watchTrades({ from: 0 }).next())).value?.next, 1n);
});

test("short-lived feeds leave a frozen verifier", async (t) => {
  let frozen: string | undefined;
  const { client, run } = await behind(t, {
    verifier: (host) => ({
      async *watchTrades() {
        await wait((frozen ??= host) === host ? 2000 : 0);
        yield { next: 1n };
      },
    }),
  });
  const briefly = async () => {
    const stop = new AbortController();
    void wait(1000).then(() => stop.abort());
    return (await run(client.watchTrades({ from: 0, signal: stop.signal }).next())).value?.next;
  };
  assert.deepEqual([await briefly(), await briefly()], [undefined, 1n]);
});

test("a feed that begins in an outage keeps trying, and ends quietly", async (t) => {
  const inOutage = <T>(answer: T) => (performance.now() < 150_000 ? Promise.reject(down()) : answer);
  const { client, run } = await behind(t, {
    verifier: () => ({
      getEscrow: () => inOutage({ position: { transactions: 4n } }),
      getBook: () => inOutage({ position: { transactions: 4n } }),
      async *watchTrades({ from }) {
        await wait(0);
        yield { next: from };
      },
    }),
  });
  const stop = new AbortController();
  void wait(500).then(() => stop.abort());
  const feeds = [client.watchTrades(), client.watchBook(0), client.watchBook(0, { signal: stop.signal })];
  const firsts = await run(Promise.all(feeds.map(async (feed) => (await feed.next()).value?.next)));
  assert.deepEqual(firsts, [4n, 4n, undefined]);
});

test("a read asks every verifier before it settles for part of an answer, whatever other reads do", async (t) => {
  const { client, run } = await behind(t, {
    verifier: (host) => ({
      async getStatement() {
        await wait(1000);
        return { partial: host === "v0" };
      },
      getEscrow: () => Promise.reject(down()),
    }),
  });
  void client.escrow({ timeoutMs: Infinity }).catch(() => undefined); // it keeps moving the client from node to node
  for (let i = 0; i < 40; i++) {
    assert.equal((await run(client.statement(1))).partial, false);
  }
});

test("a feed that has lived through a garbage collection closes its connection", { timeout: 120_000 }, async (t) => {
  setFlagsFromString("--expose-gc");
  const collect = runInNewContext("gc") as () => void;
  const feeds: ServerResponse[] = [];
  const heartbeat = encodeEnvelope(0, new Uint8Array());
  const server = createServer((request, response) => {
    const feed = request.url?.endsWith("WatchTrades");
    response.setHeader("Quayside-Chain", vectors.chain);
    response.setHeader("Content-Type", feed ? "application/connect+proto" : "application/proto");
    if (feed) {
      feeds.push(response);
      response.write(heartbeat);
    } else {
      response.end(toBinary(verifier.GetChainResponseSchema, create(verifier.GetChainResponseSchema, chain)));
    }
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  const reader = await Reader.connect({ verifiers: [`127.0.0.1:${(server.address() as AddressInfo).port}`] });
  const feed = reader.watchTrades({ from: 0 });
  await feed.next();
  for (let i = 0; i < 3; i++) {
    await yieldTurn();
    collect();
  }
  const last = feeds.at(-1);
  assert.ok(last);
  const closed = once(last, "close");
  await feed.return();
  reader.close();
  await closed;
});
