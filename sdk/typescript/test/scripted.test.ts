/** Answers that a real cluster seldom gives, from scripted nodes behind a stand-in for fetch. */
import assert from "node:assert/strict";
import { createPublicKey, verify } from "node:crypto";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { MessageInitShape } from "@bufbuild/protobuf";
import { Code, ConnectError, createConnectRouter, type ServiceImpl } from "@connectrpc/connect";
import { createFetchHandler } from "@connectrpc/connect/protocol";
import {
  addKey,
  cancel,
  cancelAll,
  Client,
  grant,
  importKey,
  openAccount,
  placeOrder,
  type SendOptions,
  type Sent,
  sequencer,
  type SigningKey,
  signTransaction,
  transfer,
  verifier,
  withdraw,
} from "../src/index.js";
import { table } from "./cases.js";
import { eventually } from "./devnet.js";
import { vectorPem, vectors } from "./vectors.js";

type Receipt = MessageInitShape<typeof sequencer.ReceiptSchema>;

interface Script {
  receipt?: (tx: Buffer, request: number) => Receipt;
  verifier?: Partial<ServiceImpl<typeof verifier.VerifierService>>;
  key?: SigningKey;
  /** What a sequencer finds for any public key. */
  keys?: MessageInitShape<typeof verifier.KeySchema>[];
  gateways?: string[];
  /** The log of the next posted mark. */
  markLog?: () => bigint;
  /** The request, from 1, whose answer says to try another node. */
  passesOn?: number;
  /** Holds up a submission on its way to a node. */
  onTheWay?: (request: Request) => Promise<unknown> | undefined;
  /** What a proxy answers to a submission, in place of the node. */
  proxy?: (bytes: number) => Response | undefined;
  /** That of the node at a URL. By default the nodes tell none, like those of earlier releases. */
  signingId?: (url: string) => string;
}

const { Receipt_Status: Status, Refusal_Code: Refused } = sequencer;
const key = await importKey(vectorPem);
const pay = (units: number) => transfer(9, { asset: 0, units });
const body = (tx: Buffer) => tx.subarray(0, -64).toString("hex");
const endOf = (wait: Promise<unknown>) =>
  wait.then(
    () => "paid",
    (error: unknown) => (error as Error).name,
  );
const posted: Receipt = { status: Status.POSTED, height: 77n };
const refused = (code: sequencer.Refusal_Code): Receipt => ({
  status: Status.REFUSED,
  refusal: { code, retryAfterMs: 5 },
});

async function scripted(t: TestContext, script: Script) {
  const requests: Buffer[][] = [];
  const submittedTo = new Set<string>();
  const entry = { index: 7n, account: 3n, publicKey: key.publicKey };
  const signedFor: string[] = [];
  const passes: string[] = [];
  const router = createConnectRouter()
    .service(verifier.VerifierService, {
      getChain: () => ({ chainId: vectors.chain, blockTimeMs: 10n }),
      findReferences: () => ({}),
      findKeys: () => ({ keys: [entry] }),
      ...script.verifier,
    })
    .service(sequencer.SequencerService, {
      status: () => ({ chainId: Buffer.from(vectors.chain, "hex") }),
      findSigner: () => ({ keys: script.keys ?? [] }),
      nextSequence: (_, { url }) => ({ sequences: [0n], signingId: Buffer.from(script.signingId?.(url) ?? "", "hex") }),
      submit({ chainId, transactions }, { requestHeader }) {
        passes.push(requestHeader.get("Quayside-Pass") ?? "");
        signedFor.push(Buffer.from(chainId).toString("hex"));
        const copies = transactions.map((tx) => Buffer.from(tx));
        requests.push(copies);
        const receipts = copies.map((tx) => script.receipt?.(tx, requests.length) ?? posted);
        return { logId: 1n, receipts, tryAnother: requests.length === script.passesOn };
      },
      // These marks are of another log, so they must cover no ticket.
      async *watchPosted(_, { signal }) {
        while (!signal.aborted) {
          yield { ticket: 1000n, height: 5n, logId: script.markLog?.() ?? 2n };
          await sleep(20);
        }
      },
    });
  const fetch: typeof globalThis.fetch = async (url, init) => {
    const request = new Request(url, init);
    await sleep(1);
    const handler = router.handlers.find(({ requestPath }) => request.url.endsWith(requestPath));
    assert.ok(handler);
    if (handler.method.name === "Submit") {
      submittedTo.add(request.url);
      await script.onTheWay?.(request);
      const refusal = script.proxy?.((await request.clone().arrayBuffer()).byteLength);
      if (refusal) {
        return refusal;
      }
    }
    const response = await createFetchHandler(handler)(request);
    response.headers.set("Quayside-Chain", vectors.chain);
    if (script.signingId) {
      response.headers.set("Quayside-Signing-Id", script.signingId(request.url));
    }
    return response;
  };
  const { gateways } = script;
  const client = await Client.connect({ sequencers: ["s0:1", "s1:1"], gateways, verifiers: ["v0:1", "v1:1"], fetch });
  t.after(() => client.close());
  return {
    client,
    fetch,
    signer: await client.signer(script.key ?? key, { account: 3 }),
    requests,
    submittedTo,
    signedFor,
    passes,
  };
}

test("a payment is signed for the fee that was last read", async (t) => {
  let fee = 1n;
  const ran = { id: "", signatureTag: "", operations: [{ reference: "a", outcome: "state_full" }] };
  const { signer, requests } = await scripted(t, {
    verifier: {
      getChain: () => ({ chainId: vectors.chain, blockTimeMs: 10n, rulesEdition: 3 }),
      findReferences: () => ({ rulesEdition: 3, fee }),
      getTransaction: () => ({ transaction: ran }),
    },
  });
  const payment = transfer(9, { asset: 0, units: 1 }, { reference: "a" });
  fee = 4n;
  const sent = await signer.send(payment);
  await sent.posted();
  Object.assign(ran, { id: sent.id, signatureTag: tagOf(requests[0]?.[0]) });
  await sent.outcome();
  await (await signer.send(payment)).posted();
  assert.deepEqual([...new Set(requests.flat().map(body))], ["07009901110009010161", "07019904110009010161"]);
});

test("a new key and a grant expire", async (t) => {
  const genesisJson = '{"devnet": true, "limits": {"inbox_blocks": 30}}';
  const { signer, requests } = await scripted(t, {
    verifier: {
      getChain: () => ({ chainId: vectors.chain, blockTimeMs: 10n, genesisJson }),
      findReferences: () => ({ rulesEdition: 2, position: { height: 10n } }),
    },
  });
  for (const op of [
    addKey(key.publicKey, { tradeOnly: true }),
    grant(8, { market: 0, price: 1, maxLoss: 1, maxLots: 1 }),
  ]) {
    await signer.send(op);
  }
  await eventually(() => Promise.resolve(new Set(requests.flat().map(body)).size === 2));
  requests.flat().forEach((tx) => assert.deepEqual([...tx.subarray(2, 4)], [0x89, 10 + 2 * 30]));
});

test("a misspelt option is refused, and nothing is sent", async (t) => {
  const { client, signer, requests } = await scripted(t, {});
  const wrong = (name: string) => ({ [name]: 1 }) as never;
  const refusal = { name: "InputError", message: /is unknown in the options/ };
  await assert.rejects(signer.send(pay(1), wrong("last_block")), refusal);
  await assert.rejects(signer.execute(pay(1), wrong("timeout")), refusal);
  await assert.rejects(client.signer(key, wrong("accountId")), refusal);
  await assert.rejects(client.orders(1, wrong("symbol")), refusal);
  await assert.rejects(client.status(wrong("timeout")), refusal);
  await assert.rejects(Client.connect({ sequencers: [], verifiers: [], ...(wrong("chainID") as object) }), refusal);
  assert.throws(() => client.watchTrades(wrong("accounts")), refusal);
  assert.throws(() => client.watchProvisional(wrong("account")), refusal);
  assert.throws(() => transfer(1, { asset: 0, units: 1n }, wrong("ref")), refusal);
  assert.throws(() => transfer(1, { asset: 0, units: 1n }, "INV-7" as never), /must be an object/);
  assert.equal(requests.length, 0);
});

test("a signer shows its key's pass", async (t) => {
  const { signer, passes } = await scripted(t, {});
  await (await signer.send(pay(1))).posted();
  const pass = Buffer.from(passes[0] ?? "", "base64url");
  const message = Buffer.concat([
    Buffer.from("quayside pass 1\0"),
    Buffer.from(vectors.chain, "hex"),
    Buffer.from("the sequencers"),
  ]);
  assert.equal(pass.subarray(0, 32).toString("hex"), key.publicKey);
  assert.ok(verify(null, message, createPublicKey(vectorPem), pass.subarray(32)));
});

const restoredId = (number: number) =>
  vectors.chain.slice(0, 8) + number.toString(16).padStart(12, "0") + "ab".repeat(10);

test("a running client reports a restore, and signs nothing under the new id", async (t) => {
  let id = vectors.chain;
  const { client, signer, signedFor } = await scripted(t, { signingId: () => id });
  await (await signer.send(pay(1))).posted();
  id = restoredId(1);
  await assert.rejects(client.findKeys(key.publicKey), { name: "RestoredError", signingId: id });
  await assert.rejects(
    (await signer.send(pay(2))).posted(),
    (error: Error) => (error.cause as Error).name === "RestoredError",
  );
  assert.deepEqual([...new Set(signedFor)], [vectors.chain]);
});

test("a read says which height is only a sequencer's word", async (t) => {
  const floors: unknown[] = [];
  const { client, signer } = await scripted(t, {
    verifier: {
      getAccount({ atLeast }) {
        floors.push([atLeast?.height, atLeast?.verifiedHeight]);
        return { position: { height: 9n } };
      },
    },
  });
  await client.account(3);
  await (await signer.send(pay(1))).posted();
  await client.account(3);
  assert.deepEqual(floors.at(-1), [77n, 9n]);
});

test("a feed's number names its history, and a bare one is of the chain's first", async (t) => {
  const signingId = restoredId(1);
  const { client } = await scripted(t, {
    signingId: () => signingId,
    verifier: {
      async *watchTrades(request) {
        await sleep(1);
        if (request.signingId !== signingId) {
          throw new ConnectError("it is of another history", Code.FailedPrecondition);
        }
        yield { next: 8n, signingId };
      },
    },
  });
  await assert.rejects(client.watchTrades({ from: 7 }).next(), { name: "RestoredError", signingId });
  assert.equal((await client.watchTrades({ from: 7, signingId: client.signingId }).next()).value?.next, 8n);
});

test("so does a look-up's, even if the verifier is too old to check it", async (t) => {
  const signingId = restoredId(1);
  const verifier = { getWithdrawal: () => ({ paid: true, sale: { price: 9n } }), getTransaction: () => ({}) };
  const { client } = await scripted(t, { signingId: () => signingId, verifier });
  for (const lookUp of [
    (options: object) => client.transaction(0, options),
    (options: object) => client.withdrawal(0, options),
    (options: object) => client.waitUntilPaid(0, options),
    (options: object) => client.sellWithdrawal(key, 0, { ...options, maxFee: { asset: 0, units: 5 } }),
  ]) {
    await assert.rejects(lookUp({}), { name: "RestoredError", signingId });
    await lookUp({ signingId });
  }
});

test("a verifier that has missed a restore does not stop a new client", async (t) => {
  let asked = 0;
  const signingId = (url: string) => (asked++ === 0 && url.endsWith("GetChain") ? vectors.chain : restoredId(1));
  const { signer, signedFor } = await scripted(t, { signingId });
  await (await signer.send(pay(1))).posted();
  assert.deepEqual(signedFor, [restoredId(1)]);
});

test("a client that has read listings signs nothing after a restore", async (t) => {
  let asked = 0;
  const signingId = () => (asked++ === 0 ? vectors.chain : restoredId(1));
  const getChain = () => ({
    chainId: vectors.chain,
    catalogRevision: 1n,
    assets: [{ symbol: "USD" }, { id: 1, symbol: asked === 0 ? "LOST" : "OTHER" }],
  });
  await assert.rejects(scripted(t, { signingId, verifier: { getChain } }), { name: "RestoredError" });
});

test("a new client signs under the newest id, whatever a stale or a foreign sequencer tells", async (t) => {
  const others = new Map([
    ["g0", vectors.chain],
    ["g1", restoredId(1)],
    ["g2", "09".repeat(20)],
  ]);
  const signingId = (url: string) => others.get(new URL(url).hostname) ?? restoredId(2);
  const { signer, signedFor } = await scripted(t, { signingId, gateways: ["g0:1", "g1:1", "g2:1"] });
  const sent = await signer.send(pay(1));
  await sent.posted();
  assert.deepEqual(signedFor, [restoredId(2)]);
});

test("an account that was opened for a key after its revocation is not its own", async (t) => {
  const keys = [
    { index: 1n, account: 3n, publicKey: key.publicKey },
    { index: 2n, account: 2n, openedAccount: true, revoked: true },
    { index: 9n, account: 7n, openedAccount: true },
  ];
  const { client } = await scripted(t, { verifier: { findKeys: () => ({ keys }) } });
  await assert.rejects(client.signer(key), { name: "NoAccountError" });
});

test("nor is one that a stranger opened for a trading key", async (t) => {
  const keys = [
    { index: 2n, account: 3n },
    { index: 9n, account: 7n, openedAccount: true },
  ];
  const { client } = await scripted(t, { verifier: { findKeys: () => ({ keys }) } });
  await assert.rejects(client.signer(key), { name: "NoAccountError" });
});

test("nor one where the key has signed nothing, while it works in another", async (t) => {
  for (const { name, own, other, revoked, signs, cancels } of table.owners) {
    const keys = [
      { index: 2n, account: 3n, openedAccount: true, nextSequence: BigInt(own) },
      { index: 9n, account: 7n, nextSequence: BigInt(other), revoked },
    ];
    const { client, fetch } = await scripted(t, { keys, verifier: { findKeys: () => ({ keys }) } });
    const taken = (made: Promise<{ account: bigint }>) =>
      made.then(
        ({ account }) => account,
        (error: unknown) => (error as Error).name,
      );
    assert.equal(await taken(client.signer(key)), signs ? 3n : "NoAccountError", name);
    const canceller = Client.canceller(key, { sequencers: ["s0:1"], verifiers: ["v0:1"], fetch });
    assert.equal(await taken(canceller), cancels ? 3n : "NoAccountError", name);
  }
});

test("a feed cannot begin on a closed client", async (t) => {
  const { client } = await scripted(t, {});
  const feeds = [client.watchPayments(3), client.watchTrades(), client.watchBook(0)];
  client.close();
  for (const feed of feeds) {
    await assert.rejects(feed.next(), { name: "ClosedError" });
  }
});

test("only a current verifier can say that a key has no account", async (t) => {
  for (const [stale, name] of [
    [true, "ConnectError"],
    [false, "NoAccountError"],
  ] as const) {
    await assert.rejects(scripted(t, { verifier: { findKeys: () => ({ freshness: { stale } }) } }), { name });
  }
});

test("every gateway is tried before a sequencer", async (t) => {
  const { signer, submittedTo } = await scripted(t, {
    gateways: ["g0:1", "g1:1", "g2:1"],
    receipt: (_, request) => (request <= 3 ? refused(Refused.UNAVAILABLE) : posted),
  });
  await (await signer.send(pay(1))).posted();
  assert.deepEqual(
    [...submittedTo].map((url) => new URL(url).hostname[0]),
    ["g", "g", "g", "s"],
  );
});

test("a lost or unknown answer is settled with the same bytes, even past the deadline", async (t) => {
  const { signer, requests } = await scripted(t, {
    receipt(_, request) {
      if (request === 1) {
        throw new ConnectError("lost", Code.Unavailable);
      }
      return (
        [{ status: Status.UNKNOWN }, refused(Refused.OVERLOADED), refused(Refused.UNAVAILABLE)][request - 2] ?? posted
      );
    },
  });
  const stop = new AbortController();
  const sent = await signer.send(pay(1), { signal: stop.signal });
  await eventually(() => requests.length > 0);
  stop.abort();
  await sent.posted();
  assert.equal(requests.length, 5);
  assert.equal(new Set(requests.flat().map((tx) => tx.toString("hex"))).size, 1);
});

const tagOf = (tx?: Buffer) => tx?.subarray(-64, -60).toString("hex");

test("a transaction refused until its deadline is swapped for nothing, and the chain tells which ran", async (t) => {
  for (const ran of ["the payment", "nothing"]) {
    let full = true;
    const { signer, requests } = await scripted(t, {
      receipt: () => (full ? refused(Refused.OVERLOADED) : posted),
      verifier: {
        getTransaction: () => ({
          transaction: ran === "nothing" ? { id: "another" } : { id: first.id, signatureTag: tagOf(requests[0]?.[0]) },
        }),
      },
    });
    const stop = new AbortController();
    const first: Sent = await signer.send(pay(1), { signal: stop.signal });
    const second = await signer.send(pay(2));
    await eventually(() => requests.length > 1);
    stop.abort();
    await eventually(() => requests.flat().map(body).includes("070003ff00"));
    await assert.rejects(first.posted({ timeoutMs: 0 }), { name: "UnknownFateError", message: /OVERLOADED/ });
    full = false;
    await second.posted();
    assert.deepEqual([...new Set(requests.flat().map(body))].sort(), ["070001000901", "070003ff00", "070101000902"]);
    const ending = first.accepted();
    await (ran === "nothing" ? assert.rejects(ending, { name: "NotTakenError", message: /OVERLOADED/ }) : ending);
  }
});

test("what an overload has refused makes way for a cancel", async (t) => {
  const full = { status: Status.REFUSED, refusal: { code: Refused.OVERLOADED, retryAfterMs: 10_000 } };
  const { signer, requests } = await scripted(t, {
    receipt: (_, request) => (request === 1 ? full : posted),
    verifier: { getTransaction: () => ({ transaction: { id: "another" } }) },
  });
  const first = await signer.send(pay(1));
  await eventually(() => requests.length > 0);
  const second = await signer.send(pay(2));
  await (await signer.send(cancel(0, 5))).posted({ timeoutMs: 9000 });
  assert.deepEqual(requests[1]?.map(body), ["070003ff00", "070103ff00", "0702030005"]);
  await assert.rejects(first.posted(), { name: "NotTakenError", message: /OVERLOADED/ });
  await assert.rejects(second.posted(), { name: "NotTakenError", message: /made way/ });
});

test("a revocation makes way for no cancel, whatever is beside it", async (t) => {
  const { signer, requests } = await scripted(t, {
    receipt: (_, request) => (request <= 2 ? refused(Refused.OVERLOADED) : posted),
  });
  await signer.send([pay(1), { kind: "revoke_key", key: 8n }]);
  await (await signer.send(cancel(0, 5))).posted();
  assert.equal(new Set(requests.flat().map(body)).size, 2);
});

test("what is accepted and overdue holds up no cancel", async (t) => {
  const full = { status: Status.REFUSED, refusal: { code: Refused.OVERLOADED, retryAfterMs: 10_000 } };
  const { signer, requests } = await scripted(t, {
    receipt: (_, request) => [{ status: Status.ACCEPTED, ticket: 1n }, full][request - 1] ?? posted,
  });
  await signer.send(pay(1));
  await eventually(() => requests.length > 1);
  await (await signer.send(cancel(0, 5))).posted({ timeoutMs: 9000 });
  assert.deepEqual(requests[2]?.map(body), ["0701030005"]);
});

test("execute says unknown if its time ends between two refusals", async (t) => {
  const stop = new AbortController();
  const { signer, requests } = await scripted(t, { receipt: () => refused(Refused.OVERLOADED) });
  const ending = signer.execute(pay(1), { signal: stop.signal });
  await eventually(() => requests.length > 1);
  stop.abort();
  await assert.rejects(ending, { name: "UnknownFateError", message: /OVERLOADED/ });
});

test("only a verifier can show that a key was revoked first", async (t) => {
  for (const [key, name] of [
    [{}, "UnknownFateError"],
    [{ revoked: true, nextSequence: 1n }, "UnknownFateError"],
    [{ revoked: true }, "NotTakenError"],
  ] as const) {
    const verifier = { getKey: () => ({ key }) };
    const { signer } = await scripted(t, { receipt: () => refused(Refused.REVOKED_KEY), verifier });
    await assert.rejects(signer.execute(pay(1)), { name, message: /REVOKED_KEY/ });
  }
});

test("a key whose signatures never differ is told that it paid whatever the sequencers say of its copy", async (t) => {
  const lost = { status: Status.UNKNOWN };
  const accepted = { status: Status.ACCEPTED, ticket: 1n };
  const used = { status: Status.USED };
  const stories: Receipt[][] = [
    [posted],
    [lost, posted],
    [accepted, used],
    [lost, { ...posted, repeated: true }],
    [lost, { ...accepted, repeated: true }, used],
    [lost, used],
    // A sequencer can say these of a payment that it posts, so they must not invite a second.
    [used],
    [{ ...posted, repeated: true }],
  ];
  for (const receipts of stories) {
    const { signer, requests } = await scripted(t, {
      key: { publicKey: key.publicKey, sign: (message) => key.sign(message) },
      receipt: (_, request) => receipts[request - 1] ?? posted,
      verifier: { getTransaction: () => ({ transaction: { id: sent.id, signatureTag: tagOf(requests[0]?.[0]) } }) },
    });
    const sent: Sent = await signer.send(pay(1));
    for (const wait of [sent.accepted(), sent.posted(), sent.outcome()].map(endOf)) {
      assert.equal(await wait, "paid", `after ${receipts.map(({ status }) => status).join()}`);
    }
  }
});

/** Two programs pay the same with a key that has no signAfresh, and a sequencer tells each that its copy came first. */
async function twinsToldFirst(t: TestContext, rulesEdition: number, options: SendOptions = {}): Promise<string[]> {
  const ran: { id?: string; signatureTag?: string } = {};
  const ends = [];
  for (let twin = 0; twin < 2; twin++) {
    const { signer, requests } = await scripted(t, {
      key: { publicKey: key.publicKey, sign: (message) => key.sign(message) },
      verifier: { findReferences: () => ({ rulesEdition }), getTransaction: () => ({ transaction: ran }) },
    });
    const sent = await signer.send(pay(1), options);
    await sent.posted();
    ran.id ??= sent.id;
    ran.signatureTag ??= tagOf(requests[0]?.[0]);
    ends.push(await endOf(sent.outcome()));
  }
  return ends;
}

test("a sequencer cannot tell two programs without signAfresh that both have paid", async (t) => {
  assert.deepEqual(await twinsToldFirst(t, 1), ["paid", "NotTakenError"]);
  assert.deepEqual(await twinsToldFirst(t, 1, { lastBlock: "never" }), ["paid", "NotTakenError"]);
  assert.deepEqual(await twinsToldFirst(t, 1, { lastBlock: 100 }), ["paid", "NotTakenError"]);
});

test("nor can it while a moved chain still has edition 0", async (t) => {
  assert.deepEqual(await twinsToldFirst(t, 0), ["paid", "NotTakenError"]);
});

test("a key's fee is the one in force", async (t) => {
  const chain = { chainId: vectors.chain, blockTimeMs: 10n, addKeyFee: 100n };
  const { client } = await scripted(t, { verifier: { getChain: () => chain, getKey: () => ({}) } });
  chain.addKeyFee = 200n;
  assert.equal(await client.keyFee(), 200n);
});

test("a mark of another log covers nothing, so what is overdue is sent again", async (t) => {
  const { signer, requests } = await scripted(t, {
    receipt: (_, request) => (request === 1 ? { status: Status.ACCEPTED, ticket: 1n } : posted),
  });
  await (await signer.send(pay(1))).posted();
  assert.deepEqual(requests[1], requests[0]);
});

test("what is not posted is sent again as soon as the log has a new id", async (t) => {
  let log = 2n;
  const { signer, requests } = await scripted(t, {
    verifier: { getChain: () => ({ chainId: vectors.chain, blockTimeMs: 3_600_000n }) }, // so that nothing is overdue
    receipt: (_, request) => (request === 1 ? { status: Status.ACCEPTED, ticket: 1n } : posted),
    markLog: () => log++,
  });
  await (await signer.send(pay(1))).posted({ timeoutMs: 20_000 });
  assert.deepEqual(requests[1], requests[0]);
});

test("closing says unknown of what was accepted, and so does a hopeless refusal", async (t) => {
  const open = await scripted(t, { receipt: () => ({ status: Status.ACCEPTED, ticket: 1n }) });
  const sent = await open.signer.send(pay(1));
  await sent.accepted();
  await assert.rejects(sent.posted({ timeoutMs: 10 }), { name: "UnknownFateError", id: sent.id });
  const settledBy = { message: /until key 7 has used sequence number 0 through the sequencers/ };
  await assert.rejects(sent.posted({ timeoutMs: 10 }), settledBy);
  open.client.close();
  await assert.rejects(sent.posted(), { name: "UnknownFateError", message: /closed/ });
  await assert.rejects(sent.posted(), settledBy);
  await assert.rejects(open.signer.send(pay(1)), { name: "NotTakenError", message: /closed/ });

  const { signer } = await scripted(t, { receipt: () => refused(Refused.BAD_SIGNATURE) });
  await assert.rejects(signer.execute(pay(1)), { name: "UnknownFateError", message: /BAD_SIGNATURE/ });
});

test("closing while a request is open says unknown", async (t) => {
  const { signer } = await scripted(t, {
    receipt() {
      signer.close();
      return posted;
    },
  });
  await assert.rejects(signer.execute(pay(1)), { name: "UnknownFateError" });
});

test("a key that fails to sign stops its signer", async (t) => {
  const broken = { publicKey: key.publicKey, sign: () => Promise.reject(new Error("the module is locked")) };
  const { signer, requests } = await scripted(t, { key: broken });
  await assert.rejects(signer.execute(pay(1)), { name: "NotTakenError", message: /locked/ });
  assert.deepEqual(requests, []);
});

test("calls that wait for room keep their order, and one that gives up takes no number", async (t) => {
  const { signer } = await scripted(t, {});
  const stop = new AbortController();
  const before = Array.from({ length: 1000 }, () => signer.send(pay(1)));
  const quitter = signer.send(pay(2), { signal: stop.signal });
  const after = signer.send(pay(3));
  stop.abort();
  await assert.rejects(quitter, { name: "NotTakenError" });
  const all = await Promise.all([...before, after]);
  assert.ok(all.every(({ sequence }, i) => sequence === BigInt(i)));
  await (await after).posted();
});

test("reads carry the highest position seen, and prefer a node that is current", async (t) => {
  const floors: bigint[] = [];
  const { client, signer } = await scripted(t, {
    verifier: {
      getAccount({ atLeast }) {
        floors.push(atLeast?.height ?? -1n);
        return { position: { height: 80n }, freshness: { stale: floors.length !== 2 } };
      },
      listBatches: () => ({ position: { height: 90n } }),
      getKey: () => Promise.reject(new ConnectError("not yet at that position", Code.Unavailable)),
    },
  });
  await (await signer.send(pay(1))).posted();
  assert.equal((await client.account(3)).freshness?.stale, false);
  await client.batches();
  assert.equal((await client.account(3)).freshness?.stale, true);
  assert.deepEqual(floors, [77n, 77n, 80n, 80n]);
  await assert.rejects(client.key(1, { timeoutMs: 1000 }), { name: "DeadlineError", message: /v\d:1: .*not yet at/ });
});

test("a feed asks every node for old history before it gives up", async (t) => {
  let asked = 0;
  const { client } = await scripted(t, {
    verifier: {
      watchTrades() {
        asked++;
        throw new ConnectError("dropped", Code.OutOfRange);
      },
    },
  });
  await assert.rejects(client.watchTrades({ from: 0 }).next(), { code: Code.OutOfRange });
  assert.equal(asked, 2);
});

test("what a stale node has not found is looked for on another", async (t) => {
  let asked = 0;
  const stale = [{ desc: verifier.FreshnessSchema, value: { stale: true } }];
  const { client } = await scripted(t, {
    verifier: {
      getAccount() {
        if (asked++ === 0) {
          throw new ConnectError("no such account", Code.NotFound, undefined, stale);
        }
        return { account: 3n };
      },
    },
  });
  assert.equal((await client.account(3)).account, 3n);
});

test("a twin is told from the signer's own transaction after a lost answer", async (t) => {
  for (const ran of ["its own", "a twin"]) {
    const { signer, requests } = await scripted(t, {
      receipt(_, request) {
        if (request === 1) {
          throw new ConnectError("lost", Code.Unavailable);
        }
        return { status: Status.USED };
      },
      verifier: {
        async getTransaction() {
          const twin = { chainId: vectors.chain, domain: "T", key: 7, sequence: 0, operations: [pay(1)] } as const;
          const { id, bytes } = await signTransaction(key, twin);
          const tx: Buffer | undefined = ran === "a twin" ? Buffer.from(bytes) : requests[0]?.[0];
          return { transaction: { id, signatureTag: tagOf(tx) } };
        },
      },
    });
    const posting = (await signer.send(pay(1))).posted();
    await (ran === "a twin" ? assert.rejects(posting, { name: "TwinError" }) : posting);
  }
});

test("what restored sequencers have lost is sent again at the first gap", async (t) => {
  const answers = [{ status: Status.ACCEPTED, ticket: 1n }, refused(Refused.SEQUENCE_GAP)];
  const { signer, requests } = await scripted(t, { receipt: (_, request) => answers[request - 1] ?? posted });
  const first = await signer.send(pay(1));
  await first.accepted();
  await signer.send(pay(2));
  await first.posted();
  assert.deepEqual(
    requests.map(({ length }) => length),
    [1, 1, 2],
  );
});

test("an overloaded sequencer is given its time, and is not left for another", async (t) => {
  const times: number[] = [];
  const { signer, submittedTo } = await scripted(t, {
    receipt: () =>
      times.push(performance.now()) > 3
        ? posted
        : { status: Status.REFUSED, refusal: { code: Refused.OVERLOADED, retryAfterMs: 100 } },
  });
  await (await signer.send(pay(1))).posted();
  assert.ok(times.slice(1).every((time, i) => time - (times[i] ?? time) >= 99));
  assert.equal(submittedTo.size, 1);
});

test("a proxy's Retry-After is kept, as seconds or as a date", async (t) => {
  for (const advice of ["1", "Sat, 01 Jan 2000 00:00:01 GMT"]) {
    const times: number[] = [];
    const headers = { "Retry-After": advice, Date: "Sat, 01 Jan 2000 00:00:00 GMT" };
    const { signer } = await scripted(t, {
      proxy: () => (times.push(performance.now()) > 1 ? undefined : new Response(null, { status: 429, headers })),
    });
    await (await signer.send(pay(1))).posted();
    assert.ok((times.at(-1) ?? 0) - (times[0] ?? 0) >= 999);
  }
});

test("requests shrink to fit a proxy's limit", async (t) => {
  let refusals = 0;
  const { signer } = await scripted(t, {
    // The first refusals let a backlog gather.
    proxy: (bytes) => (refusals++ < 5 || bytes > 10_000 ? new Response(null, { status: 413 }) : undefined),
  });
  const sent = await Promise.all(Array.from({ length: 400 }, () => signer.send(pay(1))));
  await Promise.all(sent.map((one) => one.posted()));
});

test("a cancel goes past an order that waits for a verifier, and an order that it covers is not sent", async (t) => {
  const { signer, requests } = await scripted(t, {
    verifier: { findReferences: () => Promise.reject(new ConnectError("down", Code.Unavailable)) },
  });
  const order = (market: number) => placeOrder({ market, orderId: 1, side: "buy", price: 1, lots: 1 });
  const covered = endOf(signer.send(order(0)));
  const requote = endOf(signer.send([cancelAll(1), order(1)]));
  await (await signer.send(cancelAll(0))).posted();
  assert.equal(await covered, "NotTakenError");
  await (await signer.send(cancel(2, 9))).posted();
  assert.deepEqual(requests.flat().map(body), ["07000401", "07010400", "0702030209"]);
  signer.close();
  assert.equal(await requote, "NotTakenError");
});

test("rights that a revocation overtakes are never given", async (t) => {
  let down = false;
  const { signer } = await scripted(t, {
    verifier: {
      getChain: () => ({ chainId: vectors.chain, blockTimeMs: 10n, rulesEdition: 3, genesisJson: '{"devnet":true}' }),
      findReferences: () => (down ? Promise.reject(new ConnectError("down", Code.Unavailable)) : {}),
    },
  });
  down = true;
  const order = endOf(signer.send(placeOrder({ market: 0, orderId: 1, side: "buy", price: 1, lots: 1 })));
  const { publicKey } = key;
  const add = { kind: "add_key", publicKey, tradeOnly: false } as const;
  const keep = { kind: "keep_key", publicKey } as const;
  const grant = { kind: "grant", key: 3, market: 0, price: 1, maxLoss: 1, maxLots: 1 } as const;
  for (const [rights, ...revocation] of [
    [add, { kind: "revoke_public_key", publicKey }],
    [
      { ...keep, add: true },
      { kind: "revoke_key", key: 3 },
    ],
    [grant, { kind: "revoke_grants", key: 3 }],
    [add, keep, { kind: "revoke_other_keys" }],
  ] as const) {
    const covered = endOf(signer.send(rights));
    await (await signer.send(revocation)).posted();
    assert.equal(await Promise.race([covered, sleep(0, "waiting")]), "NotTakenError");
  }
  assert.equal(await Promise.race([order, sleep(0, "waiting")]), "waiting");
});

test("a cancel stays behind an order for which a verifier answers", async (t) => {
  const { signer, requests } = await scripted(t, {});
  const order = signer.send(placeOrder({ market: 0, orderId: 1, side: "buy", price: 1, lots: 1 }));
  await (await signer.send(cancelAll(0))).posted();
  await (await order).posted();
  assert.deepEqual(requests.flat().map(body), ["07000200010101", "07010400"]);
});

test("a development key can own nothing on a real chain", async (t) => {
  const { signer } = await scripted(t, {});
  for (const owner of table.development_keys) {
    for (const op of [openAccount(owner), withdraw(owner.toUpperCase(), { asset: 0, units: 1 })]) {
      await assert.rejects(signer.send(op), { name: "InputError", message: /development key/ });
    }
  }
});

test("a feed's message that is too long, or that would swell, is not decoded", async (t) => {
  const hostile = [
    { trades: Array.from({ length: 600_000 }, () => ({})) },
    { freshness: { reason: "x".repeat(33 << 20) } },
  ];
  const { client } = await scripted(t, {
    verifier: {
      async *watchTrades() {
        await sleep(1);
        yield hostile.pop() ?? { next: 5n };
      },
    },
  });
  assert.equal((await client.watchTrades({ from: 0 }).next()).value?.next, 5n);
});

test("a late request also goes to the next node, which then keeps the signer", async (t) => {
  const sent: Request[] = [];
  const { signer } = await scripted(t, {
    onTheWay: (request) => (sent.push(request) === 1 ? new Promise(() => undefined) : undefined),
  });
  await (await signer.send(pay(1))).posted();
  await (await signer.send(pay(2))).posted();
  assert.deepEqual(
    sent.map(({ url }) => url === sent[0]?.url),
    [true, false, false],
  );
});

for (const [what, receipt] of Object.entries({ took: posted, refused: refused(Refused.OVERLOADED) })) {
  test(`a busy node that ${what} a request passes its client on to the next`, async (t) => {
    const sent: Request[] = [];
    const { signer } = await scripted(t, {
      gateways: ["g0:1", "g1:1"],
      passesOn: 1,
      receipt: (_, request) => (request === 1 ? receipt : posted),
      onTheWay: (request) => void sent.push(request),
    });
    for (const units of [1, 2, 3]) {
      await (await signer.send(pay(units))).posted();
    }
    const [first, ...later] = sent.map(({ url }) => new URL(url).hostname);
    assert.deepEqual(new Set(later), new Set([first === "g0" ? "g1" : "g0"]));
  });
}

test("a feed finds a market that was listed since the last read", async (t) => {
  const chain = {
    chainId: vectors.chain,
    blockTimeMs: 10n,
    catalogRevision: 0n,
    markets: [{ id: 0, name: "LAX-USD" }],
  };
  const { client } = await scripted(t, {
    verifier: {
      getChain: () => chain,
      getKey: () => ({ freshness: { catalogRevision: chain.catalogRevision } }),
      async *watchTrades({ market }) {
        yield await Promise.resolve({ trades: [{ market }] });
      },
    },
  });
  chain.catalogRevision++;
  chain.markets.push({ id: 1, name: "SHA-USD" });
  const { value } = await client.watchTrades({ market: "SHA-USD", from: 0 }).next();
  assert.equal(value?.trades[0]?.market, 1);
});

test("a dated read passes over a verifier that is too old", async (t) => {
  let calls = 0;
  const { client } = await scripted(t, { verifier: { getStatement: () => ({ timeMs: ++calls === 2 ? 5n : 0n }) } });
  assert.equal((await client.statement(3, { since: new Date() })).timeMs, 5n);
  await assert.rejects(client.statement(3, { since: new Date() }), { message: /^a verifier is too old/ });
});

test("a cancel that is posted is not called not taken", async (t) => {
  const getTransaction = () => {
    signer.close();
    throw new ConnectError("history starts later", Code.OutOfRange);
  };
  const { signer } = await scripted(t, { verifier: { getAccount: () => ({}), getTransaction } });
  await assert.rejects(signer.cancelEverything(), { name: "UnknownFateError", message: /orders may remain/ });
});

test("a cancel that did nothing is no success, though no verifier counted the orders", async (t) => {
  const getTransaction = async () => {
    const terms = { chainId: vectors.chain, domain: "T", key: 7, sequence: 64, operations: [cancelAll()] } as const;
    const [{ id }, last] = [await signTransaction(key, terms), requests.flat().find((tx) => tx[1] === 64)];
    return { transaction: { id, signatureTag: tagOf(last), operations: [{ outcome: "not_allowed" }] } };
  };
  const { signer, requests } = await scripted(t, { verifier: { getTransaction } });
  await assert.rejects(signer.cancelEverything(), { name: "OutcomeError", outcome: "not_allowed" });
});

test("after a restore nothing is called posted", async (t) => {
  let id = vectors.chain;
  const { client, signer } = await scripted(t, { signingId: () => id });
  const sent = await signer.send(pay(1));
  await sent.posted();
  id = restoredId(1);
  await assert.rejects(client.references(0, []), { name: "RestoredError" });
  await assert.rejects(sent.posted(), { name: "UnknownFateError", message: /restored/ });
});

test("a sequencer that tells of a restore takes back its word", async (t) => {
  let id = vectors.chain;
  const { signer } = await scripted(t, { signingId: () => id });
  const sent = await signer.send(pay(1));
  await sent.posted();
  id = restoredId(1);
  await assert.rejects(signer.execute(pay(2)), { message: /restored/ });
  await assert.rejects(sent.posted(), { name: "UnknownFateError", message: /restored/ });
});

test("a statement that is resumed across a restore says so", async (t) => {
  const signingId = restoredId(1);
  const { client } = await scripted(t, {
    signingId: () => signingId,
    verifier: { getStatement: () => Promise.reject(new ConnectError("another history", Code.FailedPrecondition)) },
  });
  await assert.rejects(client.statement(3, { from: 7, signingId: vectors.chain }), {
    name: "RestoredError",
    signingId,
  });
});

test("a stale quote is not believed, and no quote does not mean that an earlier offer is unsold", async (t) => {
  let reads = 0;
  const freshness = { stale: true };
  const { client } = await scripted(t, {
    verifier: {
      quoteWithdrawal: () => ({ freshness, quotes: [{ price: 99n, fee: 1n }] }),
      getWithdrawal: () => (++reads < 5 ? { freshness, withdrawal: { amount: 100n } } : { sale: { price: 98n } }),
    },
  });
  assert.equal((await client.sellWithdrawal(key, 0, { maxFee: { asset: 0, units: 5 } })).price, 98n);
});

test("the next equal payment does not get the id of one that was refused", async (t) => {
  const getChain = () => ({ chainId: vectors.chain, blockTimeMs: 10n, rulesEdition: 2 });
  const send = async () => (await (await scripted(t, { verifier: { getChain } })).signer.send(pay(1))).id;
  assert.notEqual(await send(), await send());
});

test("one false height from a verifier stops no read", async (t) => {
  let answers = 0;
  const { client } = await scripted(t, {
    verifier: {
      getAccount({ atLeast }) {
        if ((atLeast?.verifiedHeight ?? atLeast?.height ?? 0n) > 9n) {
          throw new ConnectError("not yet", Code.Unavailable);
        }
        return { position: { height: answers++ ? 9n : 10n ** 9n } };
      },
    },
  });
  await client.account(3);
  await client.account(3);
  assert.deepEqual([client.height, client.verifiedHeight], [9n, 9n]);
});

test("a receipt's outcomes stand until a later reset", async (t) => {
  const foreseeing = { status: Status.ACCEPTED, ticket: 1n, outcomes: ["ok"], fills: [{ lots: 2n }], asOf: 5n };
  const { signer } = await scripted(t, { receipt: (_, request) => (request === 1 ? foreseeing : posted) });
  const foreseen = await (await signer.send(pay(1))).foreseen();
  assert.ok(foreseen);
  assert.deepEqual([foreseen.outcomes, foreseen.fills[0]?.lots], [["ok"], 2n]);
  assert.equal(foreseen.withdrawnBy({ height: 5n, logId: 1n }), false);
  assert.equal(foreseen.withdrawnBy({ height: 6n, logId: 1n }), true);
  assert.equal(foreseen.withdrawnBy({ height: 5n, logId: 2n }), true);
  assert.equal(await (await signer.send(pay(2))).foreseen(), undefined);
});

test("a second attempt's receipt gives the outcomes", async (t) => {
  const foreseeing = { status: Status.ACCEPTED, ticket: 1n, repeated: true, outcomes: ["ok"], asOf: 5n };
  const { signer } = await scripted(t, {
    receipt: (_, request) => [{ status: Status.UNKNOWN }, foreseeing][request - 1] ?? posted,
  });
  assert.deepEqual((await (await signer.send(pay(1))).foreseen())?.outcomes, ["ok"]);
});
