/** The explorer as a verifier serves it, on a chain that works. */
import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fromBinary, toBinary } from "@bufbuild/protobuf";
import { addKey, formatAddress, placeOrder, transfer, verifier, withdraw } from "@tidewell/quayside";
import { createKeyFile } from "@tidewell/quayside/node";
import { eventually } from "../../sdk/typescript/test/devnet.js";
import { openStage } from "./stage.js";

const RIVALS = 200;

const { devnet, client, page, open, card, see, search, look } = await openStage("250ms");

async function trader(name: string, deposit: string) {
  const file = join(devnet.folder, `${name}.key`);
  const key = await createKeyFile(file);
  await devnet.deposit(file, deposit);
  return { key, signer: await eventually(() => client.signer(key).catch(() => undefined)) };
}

/** Waits for a batch's decision. The ledger promises that in blocks, so a slow machine gets no fewer of them. */
async function decided(number: bigint) {
  const { windowBlocks, clockBlocks } = client.chain;
  for (let height = 0n; ;) {
    const seen = height;
    const now = await eventually(async () => {
      const list = await client.batches({ from: number, limit: 1 });
      return (list.position?.height ?? 0n) > seen && list;
    });
    height = now.position?.height ?? 0n;
    const { finalHeight = 0n, roots = [] } = now.batches[0] ?? {};
    const bound = (roots[0]?.claimedHeight ?? 0n) + windowBlocks + 2n * clockBlocks + 2n;
    assert.ok((finalHeight || height) <= bound, `batch ${number} was not decided by block ${bound}`);
    if (finalHeight > 0n) {
      return client.dispute(number, { limit: 4096 });
    }
  }
}

test("a new chain shows that it is loading, and then that it is empty", async () => {
  await page.route("**/ListBlocks", (route) => sleep(1500).then(() => route.continue()), { times: 1 });
  // The page notes the placeholder itself, since on a busy machine it can be gone before the test looks.
  await page.addInitScript(`new MutationObserver(() => {
    window.sawLoading ||= document.querySelector(".title ~ [role=progressbar]") !== null;
  }).observe(document, { childList: true, subtree: true })`);
  await open("");
  await look("loading");
  await see("No batch yet", "Blocks of safety left", "equals deposits less payouts");
  assert.equal(await page.evaluate("window.sawLoading"), true);
  await look("empty");
  for (const [fragment, text] of Object.entries({
    disputes: "knows of no false root",
    transactions: "No transaction has been posted",
    "market/lax-usd": "The book is empty",
    "account/99": "Not found",
    "batch/1": "Not sealed yet",
    "batch/99": "no batch 99",
    "batch/x": "no such page",
    constructor: "no such page",
    "markets/9": "There is no page 9",
  })) {
    await open(fragment);
    await see(text);
  }
  await assert.rejects(devnet.quayside("dispute", "show"), /knows of no false root/);
});

test("accounts, transactions and markets are found by the search box, and show what was done", async () => {
  const [shipper, carrier] = [await trader("shipper", "50,000 USD"), await trader("carrier", "900 LAX")];
  const ladder = (side: "buy" | "sell", best: number) =>
    Array.from({ length: 20 }, (_, i) =>
      placeOrder({ market: 0, orderId: i, side, price: best + (side === "buy" ? -5 : 5) * i, lots: 10 + i }),
    );
  await carrier.signer.execute(ladder("sell", 2550));
  await shipper.signer.execute(ladder("buy", 2540));
  const sent = await shipper.signer.send([
    placeOrder({ market: 0, orderId: 99, side: "buy", price: 2550, lots: 4, timeInForce: "ioc" }),
    transfer(carrier.signer.account, { asset: 77, units: 5 }),
    placeOrder({ market: 200, orderId: 1, side: "buy", price: 1, lots: 1 }),
  ]);
  const tx = await sent.outcome();

  await open(`tx/${tx.id}`);
  await see(
    `traded 4 LAX at 25.50 USD with account ${carrier.signer.account}`,
    "5 units of asset 77",
    "no such market",
    "2 of its 3 operations failed",
  );
  await card("Record").locator("time").waitFor();
  await look("transaction");
  await open("transactions");
  await see("and 19 more operations", "deposit 900 LAX");
  await look("transactions");
  await search(` ${tx.id.toUpperCase()} `);
  await see(`Transaction #${tx.number}`);
  for (const copied of [`${tx.id};`, `(id ${tx.id})`]) {
    await open("markets");
    await search(copied);
    await page.waitForURL(`**/tx/${tx.id}`); // after a restore, its number may be another's
  }

  await search(carrier.key.publicKey);
  await card("Statement").getByText("+102.00 USD").waitFor();
  assert.match(await card("Balances").innerText(), /USD\s+102.00\s+0.00\s+LAX\s+510\s+386/);
  await card("Keys")
    .getByRole("button", { name: carrier.key.publicKey.slice(0, 8) })
    .click();
  await see(new RegExp(formatAddress(carrier.key.publicKey)));
  await look("account");

  await search("lax/usd");
  await see("LAX bid for 390", "LAX offered 386", "0.10 USD", "the best 12 prices on each side");
  await card("Depth").locator("canvas").waitFor();
  await card("Trades").locator("time").waitFor();
  await look("market");
  await open("markets");
  await see("4 LAX at 25.50 USD");
  await search("1");
  await see("Account 1", "Transaction #1");
  await search("1D");
  await see("has a typing error");
  await search("1c");
  await see("Account 1C");
  await search("account 2");
  await card("Keys").waitFor();
});

test("an order that partly traded shows its id and what rests, and a batch lists only its own transactions", async () => {
  const { signer } = await trader("latecomer", "1,000 USD");
  const tx = await signer.execute(placeOrder({ market: 0, orderId: 71, side: "buy", price: 2550, lots: 9 }));
  await open(`tx/${tx.id}`);
  await see("as order 71", "traded 6 LAX", /rested order 71 of .*: 3 LAX at 25.50 USD/);

  const batch = await eventually(async () => (await client.batches({ from: tx.batch, limit: 1 })).batches[0]);
  await signer.execute(transfer(0, { asset: 0, units: 1 }));
  await open(`batch/${tx.batch}`);
  await card("Contents").getByRole("link").click();
  await see("as order 71");
  assert.equal(await card("In the posted order").locator("tbody tr").count(), Number(batch.transactions));
});

test("an id that is searched before it is posted is found afterwards, and its failure is plain", async () => {
  const { signer } = await trader("pauper", "1 USD");
  [0, 1].forEach((index) => devnet.signal("ledger", index, "SIGSTOP"));
  const sent = await signer.send(transfer(0, { asset: 0, units: 5_000 }));
  await search(sent.id);
  await see("No match so far");
  [0, 1].forEach((index) => devnet.signal("ledger", index, "SIGCONT"));
  await see("It failed:", "insufficient funds");
  await page.locator(".steps.failed").waitFor();
  assert.equal(await page.locator("main .good").count(), 0);
  await look("failed");
});

test("a key that somebody else has added does not lead to that account", async () => {
  const { signer } = await trader("squatter", "10 USD");
  const { publicKey } = await createKeyFile(join(devnet.folder, "stranger.key"));
  await signer.execute(addKey(publicKey, { tradeOnly: false }));
  await search(publicKey);
  await see("without its owner’s consent");
  await page.getByText("Still looking").waitFor({ state: "detached" });
  await look("added-key");
  assert.match(page.url(), /search/);
});

test("a search by key goes on past a stranger's 101 additions, and keeps up with later ones", async () => {
  const { signer } = await trader("hider", "1,000 USD");
  const file = join(devnet.folder, "hidden.key");
  const { publicKey } = await createKeyFile(file);
  await signer.execute(Array.from({ length: 101 }, () => addKey(publicKey, { tradeOnly: false })));
  await search(publicKey);
  await see("without its owner’s consent");
  await devnet.quayside("deposit", "--open", "--key", file, "--from", devnet.faucet, "1 USD");
  await see("was opened with this key");
  const rows = await card(/^Matches/)
    .locator("tbody tr")
    .allInnerTexts();
  assert.deepEqual(
    rows.map((row) => row.includes("was opened")),
    [true, false],
  );
  await look("key-search");
});

test("an account's orders and statement can be paged, and large amounts fit a phone", async () => {
  const { signer } = await trader("pager", "90,000,000 USD");
  const bids = Array.from({ length: 60 }, (_, i) =>
    placeOrder({ market: 0, orderId: i, side: "buy", price: 1000 - i, lots: 100_000 }),
  );
  await signer.execute(bids);
  for (const units of [101, 102, 103]) {
    await signer.execute(Array.from({ length: 50 }, () => transfer(0, { asset: 0, units })));
  }
  await open(`account/${signer.account}`);
  await see("1 to 50 of 60", "−1.03 USD");
  await card("Open orders").getByRole("button", { name: "Next" }).click();
  await see("51 to 60 of 60");
  assert.equal(await card("Open orders").locator("tbody tr").count(), 10);
  for (const line of ["−1.02 USD", "−1.01 USD", "+90,000,000.00 USD"]) {
    await card("Statement").getByRole("button", { name: "Older" }).click();
    await see(line);
    assert.equal(await card("Statement").locator("tbody tr").count(), line.startsWith("+") ? 1 : 50);
    await signer.execute(transfer(0, { asset: 0, units: 1 })); // which must not move the pages
  }
  assert.equal(await page.getByRole("button", { name: "Older" }).count(), 0);
  await look("account-paged");
  await card("Statement").getByRole("button", { name: "Newer" }).click();
  await see("−1.01 USD");
});

test("the page of a repeated payment says that the first stands", async () => {
  const { signer } = await trader("repeater", "10 USD");
  const invoice = transfer(0, { asset: 0, units: 1 }, { reference: "INV-1" });
  await signer.execute(invoice);
  const again = await (await signer.send(invoice)).outcome();
  await search(`tx ${again.id}`);
  await see("An earlier transaction had made that payment");
  await open(`transactions/${again.number}`);
  await card("In the posted order").waitFor();
  assert.equal(await page.getByRole("link", { name: "Newer" }).count(), 0);
});

test("a withdrawal is found by its number and by its address", async () => {
  const { signer } = await trader("leaver", "100 USD");
  const file = join(devnet.folder, "payee.key");
  const { publicKey: address } = await createKeyFile(file);
  await signer.execute(withdraw(formatAddress(address), { asset: 0, units: 1234 }));
  for (const query of ["withdrawal 0", address]) {
    await open("markets");
    await search(query);
    await see("Withdrawal 0", "12.34 USD", "at the soonest");
  }
  await look("withdrawal");

  const own = ["--key", join(devnet.network, "provider.key"), "--verifier", devnet.addresses.verifiers[0] ?? ""];
  const provider = devnet.background("provide", ...own, "--limit", "100 USD", "--listen", "127.0.0.1:0");
  await eventually(() => devnet.quayside("withdrawal", "0", "--quote").catch(() => undefined));
  await devnet.quayside("withdrawal", "0", "--fast", "--key", file, "--max-fee", "2%");
  provider.kill();
  await see("sold", "The payee got 12.11 USD", "after a fee of 0.23 USD");
  await look("sold-withdrawal");
});

test("an open page shows markets that are listed or halted later, a page at a time", async () => {
  await open("markets");
  const file = join(devnet.folder, "lanes.csv");
  const lanes = Array.from({ length: 20 }, (_, n) => `N${n}-USD,,,LAX,USD,1,0.01\n`);
  await writeFile(file, ["name,decimals,supply,base,quote,lot,tick\n", ...lanes].join(""));
  await devnet.quayside("market", "import", file, "--key", devnet.faucet);
  await devnet.quayside("market", "halt", "N19-USD", "--key", devnet.faucet);
  await see("N0-USD", "Page 1 of 2");
  await page.getByRole("link", { name: "Next" }).click();
  await see("N19-USD (halted)");
  await look("markets");
});

test("a market with a slash is found by its name, and shows its fees", async () => {
  const admin = (...args: string[]) => devnet.quayside("market", ...args, "--key", devnet.faucet);
  await admin("add", "WEST/USD", "--base", "LAX", "--quote", "USD", "--tick", "0.01");
  await admin("fees", "WEST/USD", "--maker", "0.1%", "--taker", "0.2%", "--account", "0");
  await search("west/usd");
  await see("Takers pay 0.2% of each trade, and makers 0.1%.");
  const { signer } = await trader("taker", "100 USD");
  await admin("fees", "LAX-USD", "--maker", "0.1%", "--taker", "0.2%", "--account", "0");
  await signer.execute(placeOrder({ market: 0, orderId: 1, side: "buy", price: 2600, lots: 1, timeInForce: "ioc" }));
  await open(`account/${signer.account}`);
  await card("Statement").getByText("trading fee", { exact: true }).waitFor();
});

test("what a user types stays text", async () => {
  for (const text of ['<img src=x onerror="alert(1)">', "</script><b>100%", "javascript:alert(1)"]) {
    await search(text);
    await see(`Nothing matches “${text}”`);
    await open(`market/${encodeURIComponent(text)}`);
    await see(`There is no market “${text}”`);
    assert.equal(await page.locator("main img, main b, main a").count(), 0);
  }
  await open("search/%E0%A4%A");
  await see("Nothing matches “%E0%A4%A”");
  await look("search");
});

test(`a dispute with ${RIVALS} rivals is told as the ledger has it, on the page and in a terminal`, async () => {
  const { signer } = await trader("payer", "100 USD");
  devnet.background("liar", "mixed", "--count", String(RIVALS), "--style", "prompt,prompt,silent", "--seed", "7");
  const batch = await eventually(async () => {
    await signer.execute(transfer(0, { asset: 0, units: 1 }));
    return (await client.batches({ disputed: true })).batches[0]?.number;
  });
  await open("");
  await page.getByRole("link", { name: "Watch the dispute" }).click();
  await see(`${RIVALS} stakes on false roots`);
  const squares = card("Rival roots").getByRole("link");
  assert.equal(await squares.count(), RIVALS);
  await squares.nth(2).click();
  await see("to move", /It is stake \d+’s move/, /waiting for stake \d+/);
  await look("duel-open");

  await open("disputes");
  await page.getByRole("link", { name: `batch ${batch}` }).click();
  const record = await decided(batch);
  await page
    .getByText(`The valid root is final. The ledger threw out ${RIVALS} false roots.`)
    .waitFor({ timeout: 30_000 });
  assert.equal(
    await card("Rival roots").getByRole("link", { name: "lost to a step proof" }).count(),
    record.outByProof,
  );
  assert.equal(await card("Rival roots").getByRole("link", { name: "ran out of time" }).count(), record.outByClock);
  await look("dispute");
  const [title] = /Duel \d+/.exec(await card(/^Duel/).innerText()) ?? [];
  assert.ok((await devnet.quayside("dispute", "show")).includes(`${title ?? "a duel"}, one of`));

  const duel = record.duels.findLast(
    ({ end, step }) => end === verifier.Defeat.PROOF && step?.transaction !== undefined,
  );
  assert.ok(duel?.step);
  await card("Rival roots")
    .getByRole("link", { name: `Stake ${duel.loser},` })
    .click();
  const bond = client.catalog.formatAmount(0, client.chain.minimumBond);
  const shown = card(`Duel ${duel.number}`);
  await shown.getByText(duel.step.instruction, { exact: true }).waitFor();
  const text = await shown.innerText();
  assert.match(text, /4,398,046,511,104 steps[^]*\n64 steps[^]*\n1 step\n/);
  assert.ok(text.includes(`#${duel.step.transaction ?? ""}`));
  assert.ok(text.includes(`Stake ${duel.loser} lost, and forfeited ${bond}.`));
  assert.ok(text.includes(`gets half, ${client.catalog.formatAmount(0, client.chain.minimumBond / 2n)}`));
  await see(`The winners get up to ${client.catalog.formatAmount(0, record.forfeited / 2n)}`);
  await page.getByRole("button", { name: "Show all" }).click();
  await eventually(async () => (await card("Stakes").locator("tbody tr").count()) === record.rivalCount);
  await card("Stakes")
    .getByRole("link")
    .filter({ hasNotText: `stake ${duel.loser}` })
    .last()
    .click();
  await eventually(async () => Math.abs((await card(/^Duel/).boundingBox())?.y ?? Infinity) < 100);

  const told = await devnet.quayside("dispute", "show", String(batch), "--stake", String(duel.loser));
  for (const words of [
    `threw out ${RIVALS} false roots`,
    `\`${duel.step.instruction}\``,
    `stake ${duel.loser} loses, and forfeits ${bond}`,
  ]) {
    assert.ok(told.includes(words), `${words} is missing from:\n${told}`);
  }
  assert.match(
    await devnet.quayside("dispute", "list"),
    new RegExp(`batch ${batch}: ${RIVALS} of ${RIVALS + 1} roots false`),
  );
  for (const { stake } of record.rivals.filter(({ out }) => out === verifier.Defeat.CLOCK).slice(0, 3)) {
    await search(`stake ${stake}`);
    await see(`Stake ${stake} ran out of time`);
  }
  // Which batch puts a stake out is a matter of timing, so the answer is changed here.
  await page.route("**/GetDispute", async (route) => {
    const response = await route.fetch();
    const told = fromBinary(verifier.GetDisputeResponseSchema, await response.body());
    const rivals = told.rivals.map((rival) => ({ ...rival, outInBatch: 1n, forfeited: false }));
    const body = toBinary(verifier.GetDisputeResponseSchema, { ...told, rivals, duels: [] });
    await route.fulfill({ response, body: Buffer.from(body) });
  });
  await open(`batch/${batch}/${duel.loser}`);
  const onward = page.getByRole("link", { name: "See how it lost in batch 1" });
  assert.equal(await onward.getAttribute("href"), `#/batch/1/${duel.loser}`);
  await card("Stakes").getByRole("link", { name: "see batch 1" }).first().waitFor();
  assert.doesNotMatch(await card("Stakes").innerText(), /locked/);
  await page.unrouteAll({ behavior: "ignoreErrors" });

  const { id } = await signer.execute(transfer(0, { asset: 0, units: 1 }));
  await open("markets");
  await page.route("**/GetDispute", () => undefined); // as on a link too thin for them
  await search(id);
  await card("Record").waitFor();
  await page.unroute("**/GetDispute");
  await search(record.batch?.trueRoot ?? "");
  await card("Rival roots").waitFor();
  await open("");
  await card("Rate").waitFor();
  await look("overview");
});

test("it says when its node is stale or gone, keeps what it had, and recovers by itself", async () => {
  await open("account/0");
  await card("Balances").waitFor();
  [0, 1].forEach((index) => devnet.signal("ledger", index, "SIGSTOP"));
  await see("This may be out of date");
  await look("stale");
  [0, 1].forEach((index) => devnet.signal("ledger", index, "SIGCONT"));
  await page.locator(".health.live").waitFor();

  await devnet.kill("verifier", 0);
  await see("This verifier is not answering");
  assert.ok(await card("Balances").isVisible());
  await look("offline");
  await page.getByRole("link", { name: "Markets" }).click();
  await see("This could not be loaded");
  await look("error");
  await devnet.restart("verifier", 0);
  await see("RTM-USD");
  await page.locator(".health.live").waitFor();
});
