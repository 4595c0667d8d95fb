/** The table that the Go client and the command line pass too. Package internal/lab/cases explains it. */
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { copyFile, mkdtemp, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after, test, type TestContext } from "node:test";
import { stringify } from "smol-toml";
import { encodeOperations } from "../src/encoding.js";
import * as quayside from "../src/index.js";
import { openCanceller, openNetwork, readKeyFile } from "../src/node.js";
import { type Step, type Story, table } from "./cases.js";
import { Devnet, eventually, repository, run } from "./devnet.js";

const devnet = await Devnet.start("100ms");
const honest = await openNetwork(devnet.network);
after(async () => {
  honest.close();
  await devnet.close();
});
await run("go", ["build", "-o", devnet.folder, "./internal/lab/cases/standins"], { cwd: repository });
await devnet.deposit(devnet.faucet, "10,000 USD");
const bank = await honest.signer(await readKeyFile(devnet.faucet));
await eventually(async () => (await honest.account(bank.account)).balances.length > 0);
const amount = (text: string) => honest.catalog.parseAmount(text);

async function newAccount() {
  const key = await quayside.importKey(await quayside.generatePem());
  const { operations } = await bank.execute(quayside.openAccount(key.publicKey));
  return { key, account: operations[0]?.newAccount ?? -1n };
}

test("amounts", () => {
  for (const { text, units, refused } of table.amounts) {
    if (refused) {
      assert.throws(() => amount(text), { name: "InputError", message: new RegExp(refused) }, text);
    } else {
      assert.equal(amount(text).units, BigInt(units ?? -1), text);
    }
  }
});

test("invoices", () => {
  for (const { typed, payee, invoice, shared = "", shown, aliases = [], whole = [], refused, tidy } of table.invoices) {
    assert.equal(quayside.tidyReference(typed), tidy ?? typed);
    const pay = () => quayside.transferUnlessSimilar(payee, amount("1 USD"), { reference: typed });
    if (refused) {
      assert.throws(pay, { name: "InputError", message: new RegExp(refused) });
      continue;
    }
    assert.equal(quayside.invoiceOf(typed, payee), invoice);
    assert.equal(quayside.invoiceOf(shared, payee), shown);
    assert.equal(quayside.shortReference(`${invoice} @${payee}`, payee), shared);
    assert.deepEqual(pay(), { ...pay(), aliases: [...aliases, ...whole].map(BigInt) }, typed);
    if (whole.length > 0) {
      assert.deepEqual(pay(), { ...pay(), reference: shared });
      assert.throws(() => quayside.transfer(payee, amount("1 USD"), { reference: typed }), /hashed together/);
    }
  }
});

test("hints", () => {
  const encoded = (op: quayside.Operation) => Buffer.from(encodeOperations([op])).toString("hex");
  for (const { reference, payee, plain, aliased } of table.hints) {
    for (const [want, pay] of [
      [plain, quayside.transfer],
      [aliased, quayside.transferUnlessSimilar],
    ] as const) {
      const payment = pay(payee, amount("1 USD"), { reference });
      assert.equal(encoded(quayside.capFee(payment, 5)), want + encoded(payment), reference);
    }
  }
});

test("addresses", async () => {
  for (const { name, text, refused, bare } of table.addresses) {
    const leaving = bank.execute(quayside.withdraw(text, amount("0.01 USD")));
    if (bare) {
      assert.throws(() => quayside.parseAddress(text), /no checksum/, name);
      await assert.rejects(leaving, { name: "InputError", message: /no checksum/ }, name);
    } else if (refused) {
      await assert.rejects(leaving, { name: "InputError", message: new RegExp(refused) }, name);
    } else {
      const to = (await leaving).operations[0]?.withdrawal?.to ?? "";
      assert.equal(quayside.formatAddress(to), table.addresses[0]?.text, name);
    }
  }
});

async function standIns(t: TestContext, kinds: string[] | undefined, nodes: string[]): Promise<string[]> {
  if (!kinds) {
    return nodes;
  }
  const args = [honest.chain.chainId, ...kinds.map((kind) => `${kind}=${nodes[0] ?? ""}`)];
  const child = spawn(join(devnet.folder, "standins"), args);
  t.after(() => child.kill());
  const [line] = (await once(createInterface(child.stdout), "line")) as [string];
  return line.split(" ");
}

function wordFor(error: unknown): string {
  if (error instanceof quayside.OutcomeError) {
    return error.outcome;
  }
  if (error instanceof quayside.UnknownFateError) {
    return error instanceof quayside.UnconfirmedError ? "unconfirmed" : "unknown";
  }
  if (error instanceof quayside.NotTakenError && error.message.includes("TOO_SOON")) {
    return "too_soon";
  }
  if (error instanceof quayside.OtherChainError) {
    return "other_chain";
  }
  return quayside.isNotFound(error) ? "not_found" : quayside.isDropped(error) ? "short_history" : String(error);
}

async function until<T>(feed: AsyncIterable<T>, enough: (message: T) => boolean): Promise<string> {
  for await (const message of feed) {
    if (enough(message)) {
      return "ok";
    }
  }
  return "the feed ended";
}

async function tell(t: TestContext, story: Story): Promise<void> {
  const [payer, payee] = await Promise.all([newAccount(), newAccount()]);
  await bank.execute(quayside.transfer(payer.account, amount("100 USD")));
  const bid = { market: 0, orderId: 1, side: "buy", price: 1, lots: 1 } as const;
  if (story.resting) {
    await (await honest.signer(payer.key)).execute(quayside.placeOrder(bid));
  }
  const folder = await mkdtemp(join(devnet.folder, "story-"));
  await copyFile(join(devnet.network, "genesis.json"), join(folder, "genesis.json"));
  const sequencers = await standIns(t, story.sequencers, devnet.addresses.sequencers);
  const verifiers = await standIns(t, story.verifiers, devnet.addresses.verifiers);
  await writeFile(join(folder, "network.toml"), stringify({ sequencers, verifiers }));

  let client: quayside.Client | undefined;
  t.after(() => client?.close());
  let lastId = "";
  async function take(step: Step): Promise<string> {
    if (step.do === "cancel_all") {
      await (await openCanceller(folder, payer.key, { timeoutMs: 60_000 })).cancelEverything();
      return "ok";
    }
    client ??= await openNetwork(folder, { timeoutMs: 60_000 });
    client.saw({ height: honest.height });
    const orders: Partial<Record<Step["do"], quayside.Operation>> = {
      order: quayside.placeOrder(bid),
      replace: quayside.replaceOrder({ ...bid, price: 2 }),
      fok: quayside.placeOrder({ ...bid, timeInForce: "fok" }),
      market: quayside.placeOrder({ ...bid, slippageBps: 50 }),
      expiring: quayside.placeOrder({ ...bid, lastBlock: step.block }),
    };
    const order = orders[step.do];
    if (step.do === "transfer") {
      const payment = quayside.transfer(payee.account, amount(step.amount ?? ""), { reference: step.reference });
      lastId = (await (await client.signer(payer.key)).execute(payment)).id;
    } else if (step.do === "switch") {
      await (await client.signer(payer.key)).execute(quayside.cancelAfter(step.block ?? "never"));
    } else if (order) {
      assert.notEqual((await (await client.signer(payer.key)).execute(order)).lastBlock, 0n);
    } else if (step.do === "book") {
      return until(client.watchBook(0, { signal: AbortSignal.timeout(60_000) }), ({ asks }) => asks.length > 0);
    } else if (step.do === "trades") {
      return until(
        client.watchTrades({ from: 0, signal: AbortSignal.timeout(60_000) }),
        ({ trades }) => trades.length > 0,
      );
    } else if (step.do === "hurry") {
      await eventually(async () => client?.account(payer.account, { timeoutMs: 400 }).catch(() => undefined));
    } else if (step.do === "find") {
      await client.transaction(step.id ?? lastId);
    } else {
      for (const { account } of [payer, payee]) {
        const { partial, lines } = await client.statement(account);
        if (partial) {
          return "short_history";
        }
        assert.deepEqual(lines.map(({ reference }) => reference).filter(Boolean), step.references);
      }
    }
    return "ok";
  }
  for (const [i, step] of story.steps.entries()) {
    assert.equal(await take(step).catch(wordFor), step.want, `step ${i + 1}`);
  }
  await bank.execute(quayside.cancelAll()); // so that reads have seen it all
  assert.equal((await honest.account(payee.account)).balances[0]?.available ?? 0n, BigInt(story.paid ?? 0));
  if (story.resting) {
    assert.deepEqual((await honest.orders(payer.account)).orders, []);
  }
}

test("stories", { concurrency: 4 }, async (t) => {
  await Promise.all(table.stories.map((story) => t.test(story.name, (t) => tell(t, story))));
});
