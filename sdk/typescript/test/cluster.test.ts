import assert from "node:assert/strict";
import { once } from "node:events";
import { appendFile, copyFile, cp, mkdir, readFile, symlink, writeFile } from "node:fs/promises";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { build } from "esbuild";
import * as quayside from "../src/index.js";
import { createKeyFile, openNetwork, readKeyFile } from "../src/node.js";
import { launchChromium } from "./chromium.js";
import { Devnet, eventually, repository, run } from "./devnet.js";
import { vectorPem, vectors } from "./vectors.js";

const { addKey, cancelAll, openAccount, placeOrder, revokeKey, transfer, withdraw } = quayside;
const devnet = await Devnet.start("200ms", 1);
const client = await openNetwork(devnet.network);
after(async () => {
  client.close();
  await devnet.close();
});
const amount = (text: string) => client.catalog.parseAmount(text);
const newKey = async () => quayside.importKey(await quayside.generatePem());
const dollars = async (account: bigint) => (await client.account(account)).balances[0]?.available ?? 0n;

async function trader(name: string, ...deposits: string[]) {
  const file = join(devnet.folder, `${name}.key`);
  const key = await createKeyFile(file);
  await devnet.deposit(file, ...deposits);
  // The deposit was another client's, so this one's verifier may not have it yet.
  const signer = await eventually(() => client.signer(key).catch(() => undefined));
  await eventually(async () => (await client.account(signer.account)).balances.length === deposits.length);
  return { key, file, signer };
}

async function provide() {
  const own = ["--key", join(devnet.network, "provider.key"), "--verifier", devnet.addresses.verifiers[0] ?? ""];
  const provider = devnet.background("provide", ...own, "--limit", "10,000 USD", "--listen", "127.0.0.1:0");
  await eventually(() => client.quoteWithdrawal(amount("1 USD")).catch(() => undefined));
  return provider;
}

const shipper = await trader("shipper", "1,000,000 USD");
const carrier = await trader("carrier", "100 USD", "1,000,000 LAX");

test("a running client learns of a listing, and trades in a market past 255", async () => {
  const file = join(devnet.folder, "lanes.csv");
  const lanes = Array.from({ length: 300 }, (_, n) => `N${n},1,,,,,\nN${n}-USD,,,N${n},USD,1,0.01\n`);
  await writeFile(file, ["name,decimals,supply,base,quote,lot,tick\n", ...lanes].join(""));
  await devnet.quayside("market", "import", file, "--key", devnet.faucet);
  await devnet.quayside("asset", "issue", "50 N299", "--key", devnet.faucet);
  const [issuer, buyer] = [await trader("issuer", "50 N299"), await trader("buyer", "10 USD")];
  const order = { market: client.catalog.market("N299-USD").id, orderId: 1, price: 100, lots: 2 };
  await issuer.signer.execute([
    placeOrder({ ...order, side: "sell" }),
    transfer(buyer.signer.account, amount("0.5 N299")),
  ]);
  await buyer.signer.execute(placeOrder({ ...order, side: "buy" }));
  const { balances } = await client.account(buyer.signer.account);
  assert.deepEqual(
    balances.map(({ asset, available }) => client.catalog.formatAmount(asset, available)),
    ["8.00 USD", "2.5 N299"],
  );
  const [trade] = (await client.fills(buyer.signer.account)).trades;
  const since = new Date(Number(trade?.timeMs));
  assert.deepEqual((await client.trades("N299-USD", { since })).trades, [trade]);
  assert.deepEqual((await client.trades("N299-USD", { afterId: trade?.id })).trades, []);
  assert.equal((await client.order(issuer.signer.account, "N299-USD", 1)).status, "filled");
  assert.equal((await client.tickers()).tickers[order.market]?.lastPrice, 100n);
  assert.equal((await client.candles("N299-USD", "1d")).candles[0]?.value, 200n);
  const { lines } = await client.statement(buyer.signer.account, { since });
  assert.deepEqual(
    lines.map(({ fill }) => fill?.tradeId),
    [trade?.id, trade?.id],
  );
  await assert.rejects(client.trades("N299-USD", { since: new Date("March") }), quayside.InputError);
  for await (const payments of client.watchPayments(buyer.signer.account, { from: 0 })) {
    const paid = payments.lines.find(({ reason }) => reason === "transfer");
    if (paid) {
      assert.equal(paid.credit, 5n);
      break;
    }
  }
  await devnet.quayside("market", "halt", "N299-USD", "--key", devnet.faucet);
  await assert.rejects(buyer.signer.execute(placeOrder({ ...order, side: "buy" })), { outcome: "market_halted" });
  assert.equal((await client.refreshCatalog()).market("N299-USD").status, quayside.verifier.MarketStatus.HALTED);
});

test("a market order pays its fee, and quotes end with their last block or their switch", async () => {
  const admin = (...args: string[]) => devnet.quayside("market", ...args, "--key", devnet.faucet);
  await admin("add", "FEE-USD", "--base", "LAX", "--quote", "USD", "--tick", "0.01");
  await admin("fees", "FEE-USD", "--maker", "0.02%", "--taker", "1%", "--account", "0");
  const [maker, taker] = [await trader("maker", "30 LAX"), await trader("taker", "100 USD")];
  const market = (await client.refreshCatalog()).market("FEE-USD").id;
  const ask = { market, side: "sell", lots: 2 } as const;
  await maker.signer.execute([
    placeOrder({ ...ask, orderId: 1, price: 1000 }),
    placeOrder({ ...ask, orderId: 2, price: 1011 }),
  ]);
  const bid = { market, side: "buy", orderId: 1, price: 2000, lots: 3, slippageBps: 100 } as const;
  await assert.rejects(taker.signer.execute(placeOrder({ ...bid, timeInForce: "fok" })), { outcome: "unfilled" });
  const bought = await taker.signer.execute(placeOrder({ ...bid, timeInForce: "ioc" }));
  assert.deepEqual(
    bought.operations[0]?.trades.map(({ lots, takerFee, makerFee }) => [lots, takerFee, makerFee]),
    [[2n, 20n, 1n]],
  );
  assert.deepEqual([await dollars(taker.signer.account), await dollars(maker.signer.account)], [79_80n, 19_99n]);

  const open = async () => (await client.orders(maker.signer.account)).orders.length;
  await maker.signer.execute(placeOrder({ ...ask, orderId: 3, price: 1020, lastBlock: await client.blockIn(5000) }));
  await eventually(async () => (await open()) === 1);
  await maker.signer.execute(quayside.cancelAfter(bought.height));
  assert.equal(await open(), 0);
  const late = placeOrder({ ...ask, orderId: 4, price: 1000 });
  await assert.rejects(maker.signer.execute(late), { outcome: "switch_tripped" });
  await maker.signer.execute([quayside.cancelAfter("never"), late]);
});

test("every operation works on the real rules, and outcomes and errors come back", async () => {
  const [owner, quoter] = [await newKey(), await newKey()];
  await assert.rejects(client.signer(owner), { name: "NoAccountError" });
  const opened = await shipper.signer.execute(openAccount(owner.publicKey));
  const signer = await client.signer(owner);
  assert.equal(signer.account, opened.operations[0]?.newAccount);
  await shipper.signer.execute(transfer(signer.account, amount("50 USD")));
  assert.equal(await dollars(signer.account), 50_00n);

  await signer.execute(addKey(quoter.publicKey, { tradeOnly: true }));
  await assert.rejects(client.signer(quoter), { name: "NoAccountError" });
  const quoting = await client.signer(quoter, { account: signer.account });
  const bid = { market: 1, side: "buy", price: 100, lots: 2 } as const;
  await assert.rejects(quoting.execute(placeOrder({ ...bid, orderId: 1 })), { outcome: "no_grant" });
  const limited = await signer.execute(quayside.grant(quoting.key, { market: 1, price: 100, maxLoss: 0, maxLots: 4 }));
  const events = client.watchOrders(signer.account, { from: limited.number });
  await quoting.execute([
    placeOrder({ ...bid, orderId: 1 }),
    placeOrder({ ...bid, orderId: 2 }),
    quayside.cancel(1, 1),
  ]);
  assert.deepEqual(
    (await client.orders(signer.account)).orders.map(({ id }) => id),
    [2],
  );
  const dearer = quayside.replaceOrder({ ...bid, orderId: 2, price: 101 });
  await assert.rejects(quoting.execute(dearer), { outcome: "over_budget" });
  const moved = await quoting.execute([
    quayside.replaceOrder({ ...bid, orderId: 2, price: 99, lots: 4 }),
    quayside.replaceOrder({ ...bid, orderId: 2, price: 99, lots: 3 }),
  ]);
  const open = new quayside.OpenOrders(signer.account);
  for await (const update of events) {
    open.apply(update.events);
    if (update.next > moved.number) {
      break;
    }
  }
  assert.deepEqual(open.list(), [
    { market: 1, id: 2, side: quayside.verifier.OrderSide.BUY, price: 99n, lots: 3n, filled: 0n },
  ]);
  const both = [cancelAll(), withdraw(quoter.publicKey, amount("1 USD"))];
  await assert.rejects(quoting.execute(both), { name: "OutcomeError", operation: 1, outcome: "not_allowed" });

  // An account lists only its newest 64 keys, and the one that opened it must still find it.
  await shipper.signer.execute(transfer(signer.account, amount("100 USD")));
  await signer.execute(Array.from({ length: 70 }, () => addKey(quoter.publicKey, { tradeOnly: true })));
  assert.equal((await client.signer(owner)).account, signer.account);

  const left = await signer.execute([revokeKey(quoting.key), withdraw(owner.publicKey, amount("10 USD"))]);
  const number = left.operations[1]?.withdrawal?.number ?? -1n;
  assert.equal((await client.withdrawal(number)).withdrawal?.amount, 10_00n);
  assert.equal((await client.transaction(left.id.toUpperCase())).transaction?.number, left.number);
  assert.equal((await client.statement(signer.account)).closing[0]?.amount, await dollars(signer.account));
  await assert.rejects(client.account(999_999), quayside.isNotFound);
  await assert.rejects(client.waitUntilPaid(number, { timeoutMs: 300 }), { name: "DeadlineError" });
});

test("a second user of a key is told so, and then goes on", async () => {
  const second = await client.signer(carrier.key);
  await carrier.signer.execute(transfer(0, amount("0.01 USD")));
  await assert.rejects(second.execute(transfer(0, amount("0.02 USD"))), {
    name: "NotTakenError",
    message: /another program/,
  });
  await second.execute(transfer(0, amount("0.03 USD")));
  carrier.signer = second;
});

test("of two users of a key who pay the same at once, only one is told that it paid", async () => {
  const twins = [carrier.signer, await client.signer(carrier.key)];
  const ends = await Promise.allSettled(
    twins.map((signer) => signer.execute(transfer(0, amount("0.01 USD"), { reference: "twin" }))),
  );
  const names = ends.map((end) => (end.status === "fulfilled" ? "paid" : (end.reason as Error).name));
  assert.deepEqual(names.sort(), ["TwinError", "paid"]);
});

test("so it is with a key that always gives the same signature", async () => {
  const { key } = await trader("module", "1 USD");
  const plain: quayside.SigningKey = { publicKey: key.publicKey, sign: (message) => key.sign(message) };
  const twins = [await client.signer(plain), await client.signer(plain)];
  const ends = await Promise.allSettled(twins.map((signer) => signer.execute(transfer(0, amount("0.01 USD")))));
  const names = ends.map((end) => (end.status === "fulfilled" ? "paid" : (end.reason as Error).name));
  assert.deepEqual(names.sort(), ["NotTakenError", "paid"]);
  assert.equal(await dollars(twins[0]?.account ?? 0n), 99n);
});

test("the wrong chain is refused, and files from Go and from Windows work", async () => {
  const nodes = { sequencers: devnet.addresses.sequencers, verifiers: devnet.addresses.verifiers };
  await assert.rejects(quayside.Client.connect({ ...nodes, chainId: vectors.chain }), /serve chain/);
  const folder = join(devnet.folder, "windows");
  await mkdir(folder);
  const save = async (name: string, edit = (text: string) => text) => {
    const text = edit(await readFile(join(devnet.network, name), "utf8"));
    await writeFile(join(folder, name), `\uFEFF${text.replaceAll("\n", "\r\n")}`);
  };
  await Promise.all([save("network.toml"), save("genesis.json")]);
  (await openNetwork(join(folder, "network.toml"))).close();
  await save("genesis.json", (text) => text.replace("LAX", "JFK"));
  await assert.rejects(openNetwork(folder), /which is not .*genesis.json's/);
  assert.equal((await client.signer(await readKeyFile(devnet.faucet))).account, 0n);
});

test("a cluster's own certificate authority is trusted only where its ca.pem lies", async () => {
  const folder = join(devnet.folder, "tls");
  await mkdir(folder);
  const [ca, key] = [join(folder, "ca.pem"), join(folder, "tls.key")];
  const subject = ["-subj", "/CN=test", "-addext", "subjectAltName=IP:127.0.0.1"];
  await run("openssl", ["req", "-x509", "-newkey", "rsa:2048", "-nodes", "-keyout", key, "-out", ca, ...subject]);
  const config = join(devnet.network, "verifier1/node.toml");
  const plain = await readFile(config, "utf8");
  const verifiers = [`https://${devnet.addresses.verifiers[1] ?? ""}`];
  await copyFile(join(devnet.network, "genesis.json"), join(folder, "genesis.json"));
  await appendFile(join(folder, "network.toml"), `verifiers = ${JSON.stringify(verifiers)}`);
  await devnet.kill("verifier", 1);
  await writeFile(config, `tls_cert = ${JSON.stringify(ca)}\ntls_key = ${JSON.stringify(key)}\n${plain}`);
  const node = devnet.background("verifier", "--home", join(config, ".."));

  const secure = await openNetwork(folder);
  assert.equal((await secure.account(0)).account, 0n);
  assert.ok((await secure.watchTrades().next()).value);
  secure.close();
  await assert.rejects(quayside.Reader.connect({ verifiers, timeoutMs: 2000 }), /self-signed certificate/);

  node.kill();
  await once(node, "exit");
  await writeFile(config, plain);
  await devnet.restart("verifier", 1);
});

test("under load, with nodes killed and paused, all is posted once and no feed has a gap or a repeat", async (t) => {
  const start = (await client.escrow()).position?.transactions ?? 0n;
  const [paid, held] = [await dollars(carrier.signer.account), await dollars(shipper.signer.account)];
  const stop = new AbortController();
  t.after(() => stop.abort());
  const { signal } = stop;
  const seen = { posted: [] as quayside.verifier.Transaction[], trades: 0, resets: 0, fills: 0, reads: 0 };
  let book: quayside.Book | undefined;
  const each = async <T>(feed: AsyncIterable<T>, take: (message: T) => void) => {
    for await (const message of feed) {
      take(message);
    }
  };
  const watchers = Promise.all([
    each(client.watchTransactions({ from: start, signal }), ({ transactions }) => {
      seen.posted.push(...transactions);
    }),
    each(
      client.watchTrades({ from: start, market: "LAX-USD", signal }),
      ({ trades }) => (seen.trades += trades.length),
    ),
    each(client.watchBook("LAX-USD", { signal }), (now) => (book = now)),
    each(client.watchProvisional({ markets: ["LAX-USD"], signal }), ({ reset, transactions }) => {
      seen.resets += reset ? 1 : 0;
      seen.fills += transactions.length;
    }),
    (async () => {
      for (let last = 0n; !signal.aborted; seen.reads++) {
        await sleep(10);
        const now = await dollars(carrier.signer.account);
        assert.ok(now >= last, "a read went back");
        last = now;
      }
    })(),
  ]);

  // Each round pays a cent, and trades one lot at a cent. A few asks rest further out.
  const sent: quayside.Sent[] = [];
  const faults = { over: false };
  // An order lives for 6 s on this chain, and an outage may rightly take longer. It must never get less than its life.
  const life = BigInt(
    (JSON.parse(client.chain.genesisJson) as { limits: { inbox_blocks: number } }).limits.inbox_blocks,
  );
  const livesUntil = new Map<string, bigint>();
  const send = async (signer: quayside.Signer, operations: quayside.Operation[]) => {
    const least = client.verifiedHeight + life;
    const tx = await signer.send(operations);
    livesUntil.set(tx.id, least);
    sent.push(tx);
  };
  // One whose life is all but over is refused, and an empty transaction then takes its nonce.
  const refused = new Set<string>();
  const unlessTooSoon = (tx: quayside.Sent, wait: Promise<unknown>) =>
    wait.catch((error: unknown) => {
      assert.ok(error instanceof quayside.NotTakenError && error.message.includes("TOO_SOON"), String(error));
      refused.add(tx.id);
    });
  const outlast = async (mark: number) => {
    const tx = await eventually(() => sent[mark]);
    await unlessTooSoon(tx, tx.outcome());
  };
  let rounds = 0;
  const load = (async () => {
    while (!faults.over) {
      await sleep(20);
      for (const end = rounds + 10; rounds < end; rounds++) {
        const order = { market: 0, orderId: rounds, price: 1, lots: 1 };
        const far =
          rounds % 50
            ? []
            : [placeOrder({ ...order, orderId: 2 ** 31 + rounds, side: "sell", price: 2 + (rounds % 37) })];
        await send(shipper.signer, [
          transfer(carrier.signer.account, amount("0.01 USD")),
          placeOrder({ ...order, side: "buy" }),
        ]);
        await send(carrier.signer, [placeOrder({ ...order, side: "sell" }), ...far]);
      }
    }
  })();
  const outage = async (role: "sequencer" | "verifier", index: number) => {
    await devnet.kill(role, index);
    await outlast(sent.length + 100);
    await devnet.restart(role, index);
  };
  try {
    await outage("sequencer", await devnet.leader());
    for (const index of [0, 1, 2]) {
      await outage("sequencer", index);
      await outage("verifier", index % 2);
    }
    for (const [role, index] of [
      ["sequencer", await devnet.leader()],
      ["verifier", 0],
      ["verifier", 1],
    ] as const) {
      devnet.signal(role, index, "SIGSTOP");
      await outlast(sent.length + 100);
      devnet.signal(role, index, "SIGCONT");
    }
  } finally {
    faults.over = true;
    await load;
  }

  await Promise.all(sent.map((tx) => unlessTooSoon(tx, tx.posted())));
  const balances = [await dollars(carrier.signer.account), await dollars(shipper.signer.account)];
  const end = await client.book("LAX-USD", { depth: 1000 });
  await eventually(() => seen.posted.length >= sent.length && book?.next === end.position?.transactions);
  for (const tx of sent.filter(({ id }) => refused.has(id))) {
    const mostAhead = 6n; // two blocks, and the four of a full backlog
    const empty = seen.posted.find(({ key, sequence }) => key === tx.key && sequence === tx.sequence);
    assert.ok(empty && empty.height + mostAhead >= (livesUntil.get(tx.id) ?? 0n), `${tx.id} was refused too early`);
  }
  const done = { payments: 0n, buys: 0n, sells: 0n };
  let expired = 0;
  const taken = seen.posted.filter(({ id }) => livesUntil.has(id));
  for (const { id, height, lastBlock, operations } of taken) {
    assert.ok(lastBlock >= (livesUntil.get(id) ?? 0n), `${id} had too short a life`);
    const right = height > lastBlock ? "expired" : "ok";
    if (height > lastBlock) {
      expired++;
    }
    for (const { kind, outcome, side, price } of operations) {
      assert.equal(outcome, right, `${id}, in block ${height}, answered ${outcome}`);
      if (outcome === "ok" && price <= 1n) {
        done[kind === "transfer" ? "payments" : side === quayside.verifier.OrderSide.BUY ? "buys" : "sells"]++;
      }
    }
  }
  const trades = done.buys < done.sells ? done.buys : done.sells;
  assert.deepEqual(balances, [paid + done.payments + trades, held - done.payments - done.buys]);
  assert.ok(expired + refused.size > 0 || Object.values(done).every((count) => count === BigInt(rounds)));
  await eventually(() => seen.trades >= trades);
  stop.abort();
  await watchers;
  assert.ok(seen.posted.every(({ number }, i) => number === start + BigInt(i)));
  assert.deepEqual([...taken.map(({ id }) => id), ...refused].sort(), sent.map(({ id }) => id).sort());
  assert.equal(seen.posted.length, sent.length);
  assert.equal(BigInt(seen.trades), trades);
  const levels = (side: quayside.Book["asks"] = []) => side.map(({ price, lots }) => [price, lots]);
  const unmatched = done.buys > trades ? [[1n, done.buys - trades]] : [];
  assert.deepEqual([levels(book?.bids), levels(book?.asks)], [unmatched, levels(end.asks)]);
  assert.ok(trades > 0 && seen.resets > 1 && seen.fills > 0 && end.asks.length > 1);
  t.diagnostic(
    `${sent.length} transactions, ${expired} expired, ${refused.size} too soon, ${seen.reads} reads, ${seen.resets} resets`,
  );
});

test("a fast withdrawal shows its price, keeps to its limit, and says truly what became of it", async () => {
  const { key, signer } = await trader("seller", "5,000 USD");
  const [sum, maxFee] = [amount("400 USD"), amount("1 USD")];
  await assert.rejects(signer.withdrawFast(sum, { maxFee }), { name: "NotTakenError", message: /no provider/ });
  const earlier = (await signer.execute(withdraw(key.publicKey, sum))).operations[0]?.withdrawal?.number ?? -1n;
  await assert.rejects(client.sellWithdrawal(key, earlier, { maxFee }), { name: "UnsoldError", withdrawal: earlier });

  const provider = await provide();
  await assert.rejects(client.quoteWithdrawal(sum, { maxFee: amount("0.99 USD") }), { lowestFee: 100n });
  await assert.rejects(signer.withdrawFast(sum, { maxFee: amount("1 LAX") }), { name: "InputError" });
  await assert.rejects(signer.withdrawFast(sum, { maxFee, approve: () => false }), { name: "NotTakenError" });
  await assert.rejects(client.sellWithdrawal(shipper.key, earlier, { maxFee }), { name: "InputError" });
  const shown: bigint[] = [];
  const { withdrawal, sale } = await signer.withdrawFast(sum, { maxFee, approve: ({ fee }) => shown.push(fee) });
  assert.deepEqual([shown, sale.price, await dollars(signer.account)], [[100n], 399_00n, 4199_80n]);
  assert.deepEqual(await client.sellWithdrawal(key, withdrawal, { maxFee }), sale);

  const dies = () => provider.kill("SIGKILL");
  const unsold = { name: "UnsoldError", message: /offer ended/ };
  await assert.rejects(client.sellWithdrawal(key, earlier, { maxFee, approve: dies }), unsold);
});

test("a live feed keeps a provisional book, and misses no payment while its relay is down", async () => {
  const [payments, best] = [`payments/${carrier.signer.account}`, "provisional/book/0/500/instant"];
  const credits: bigint[] = [];
  let [struck, bid] = [false, false];
  for await (const update of client.live(best, payments).updates()) {
    if (update.type === "subscribed" && update.channel === payments && !struck) {
      struck = true;
      await devnet.kill("relay", 0);
      await shipper.signer.execute(transfer(carrier.signer.account, amount("0.07 USD")));
      await devnet.restart("relay", 0);
      await shipper.signer.execute(placeOrder({ market: 0, orderId: 77, side: "buy", price: 1, lots: 77 }));
    }
    credits.push(...update.payments.filter(({ credit }) => credit === 7n).map(({ credit }) => credit));
    bid ||= update.book?.bids.at(-1)?.lots === 77n;
    if (bid && credits.length > 0) {
      break;
    }
  }
  assert.deepEqual(credits, [7n]);
  await shipper.signer.execute(cancelAll(0));
});

test("a signer trades on its feed's socket, and goes past a relay that is frozen", async () => {
  const { signer } = await trader("live", "1,000 USD");
  const metrics = async () => (await fetch(`http://${devnet.addresses.relays[0] ?? ""}/metrics`)).text();
  let placed = 0;
  for await (const { account } of signer.live().updates()) {
    if (!account?.balances.has(0) || account.orders.list().length !== placed) {
      continue;
    }
    assert.equal(account.balances.get(0)?.held, BigInt(placed));
    if (placed > 0 && (await metrics()).includes("quayside_relay_traders 1")) {
      devnet.signal("relay", 0, "SIGSTOP");
      await signer.execute(cancelAll(1)).finally(() => devnet.signal("relay", 0, "SIGCONT"));
      break;
    }
    const sent = await signer.send(placeOrder({ market: 1, orderId: ++placed, side: "buy", price: 1, lots: 1 }));
    await sent.accepted();
  }
  assert.deepEqual((await client.orders(signer.account)).orders, []);
});

test("in Chromium, from another origin, it signs the vectors, sells a withdrawal, pays and follows a feed through a dead leader", async (t) => {
  const entryPoints = [join(repository, "sdk/typescript/src/index.ts")];
  const bundle = await build({ entryPoints, bundle: true, globalName: "quayside", write: false });
  const site = createServer((_, response) => response.end("A trader's own page")).listen(0, "127.0.0.1");
  await once(site, "listening");
  const browser = await launchChromium();
  t.after(() => browser.close().then(() => site.close()));
  const page = await browser.newPage();
  await page.goto(`http://127.0.0.1:${(site.address() as AddressInfo).port}`);
  await page.addScriptTag({ content: bundle.outputFiles[0]?.text });
  let leader = -1;
  await page.exposeFunction("killLeader", async () => devnet.kill("sequencer", (leader = await devnet.leader())));

  await provide();
  const { file } = await trader("browser", "10 USD");
  const input = { vectors, vectorPem, addresses: devnet.addresses, pem: await readFile(file, "utf8") };
  const result = await page.evaluate(async ({ vectors, vectorPem, addresses, pem }) => {
    const { quayside: q, killLeader } = window as unknown as {
      quayside: typeof quayside;
      killLeader: () => Promise<void>;
    };
    const signed = [];
    for (const vector of vectors.transactions) {
      const { domain, sequence, ops: operations } = vector;
      const tx = { chainId: vectors.chain, domain, key: vector.key, sequence, operations };
      const { bytes } = await q.signTransaction(await q.importKey(vectorPem), tx);
      signed.push([...bytes].map((byte) => byte.toString(16).padStart(2, "0")).join(""));
    }
    const { sequencers, verifiers, relays } = addresses;
    const client = await q.Client.connect({ sequencers, verifiers, relays });
    const signer = await client.signer(await q.importKey(pem));
    const from = (await client.escrow()).position?.transactions;
    const live = client.live().resume(client.cursorAt(client.height), `payments/${signer.account}`);
    for (let i = 0; i < 600; i++) {
      const sent = await signer.send(q.transfer(0, client.catalog.parseAmount("0.01 USD")));
      if (i === 300) {
        await sent.accepted().then(killLeader);
      }
    }
    let fed = 0;
    for await (const { transactions } of client.watchTransactions({ account: signer.account, from })) {
      if ((fed += transactions.length) >= 600) {
        break;
      }
    }
    let relayed = 0;
    for await (const { payments } of live.updates()) {
      relayed += payments.filter(({ debit }) => debit === 1n).length;
      if (relayed >= 600) {
        break;
      }
    }
    const left = (await client.account(signer.account)).balances[0]?.available ?? 0n;
    const [sum, maxFee] = [client.catalog.parseAmount("3 USD"), client.catalog.parseAmount("0.21 USD")];
    const { sale } = await signer.withdrawFast(sum, { maxFee });
    return { signed, fed, relayed, got: Number(sale.price), left: client.catalog.formatAmount("USD", left) };
  }, input);
  assert.deepEqual(result, {
    signed: vectors.transactions.map((tx) => tx.transaction),
    fed: 600,
    relayed: 600,
    got: 279,
    left: "4.00 USD",
  });
  await devnet.restart("sequencer", leader);
});

test("the packed package installs outside the checkout, and its example compiles and runs", async () => {
  const cwd = join(devnet.folder, "app");
  await mkdir(cwd);
  await writeFile(join(cwd, "package.json"), '{"type": "module"}');
  const packed = await run("npm", ["pack", "--silent", "--pack-destination", cwd, "-w", "sdk/typescript"], {
    cwd: repository,
  });
  await run("npm", ["install", "--prefer-offline", `./${packed.stdout.trim()}`, "@types/node@20"], { cwd });
  await cp(join(cwd, "node_modules/@tidewell/quayside/examples"), cwd, { recursive: true });
  await copyFile(carrier.file, join(cwd, "carrier.key"));
  const flags = ["--strict", "--module", "nodenext", "--types", "node", "trade.ts"];
  await run(join(repository, "node_modules/.bin/tsc"), flags, { cwd });
  await devnet.deposit(carrier.file, "1,000 USD", "40 SHA");
  const { stdout } = await run("node", ["trade.js", devnet.network, "carrier.key"], { cwd, timeout: 120_000 });
  assert.match(stdout, /^provisional: 10 SHA at 25.50 USD\nposted: +10 SHA at 25.50 USD/m);
  assert.match(stdout, /^the buyer has 245.00 USD and 10 SHA$/m);

  // The manual's first program never closes its client, and must still end.
  const manual = await readFile(join(repository, "docs/programmers/typescript-client.md"), "utf8");
  await writeFile(join(cwd, "first.js"), /```ts\n([^]*?)```/.exec(manual)?.[1] ?? "");
  await symlink(devnet.network, join(cwd, ".quayside"));
  const first = await run("node", ["first.js"], { cwd, timeout: 120_000 });
  assert.match(first.stdout, /^[\da-f]{64} /);
  assert.equal(first.stderr, "");
});
