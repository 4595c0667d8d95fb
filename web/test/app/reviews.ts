/** What the app says of an order, before and after it, is what the exchange does. Each test has a market of its own. */
import assert from "node:assert/strict";
import { join } from "node:path";
import type { TestContext } from "node:test";
import { placeOrder, type Side } from "@tidewell/quayside";
import { createKeyFile } from "@tidewell/quayside/node";
import { eventually } from "../../../sdk/typescript/test/devnet.js";
import type { App } from "./stage.js";

/** It uses the admin's key, so it does not run beside the trading jobs. */
export async function reviewJobs(t: TestContext, { devnet, client, newPhone }: App): Promise<void> {
  const admin = (...args: string[]) => devnet.quayside("market", ...args, "--key", devnet.faucet);
  const { page, open, tap, fill, see, reach, look, signUp, close } = await newPhone();
  const keyFile = join(devnet.folder, "quoter.key");
  const [{ account }, key] = await Promise.all([signUp(), createKeyFile(keyFile)]);
  await devnet.deposit(keyFile, "50,000 USD", "2000 LAX");
  const maker = await eventually(() => client.signer(key).catch(() => undefined));

  async function list(name: string, side: Side, prices: number[]) {
    await admin("add", name, "--base", "LAX", "--quote", "USD", "--tick", "0.01");
    const market = await eventually(async () => (await client.refreshCatalog()).markets.find((m) => m.name === name));
    const quotes = prices.map((price, orderId) => placeOrder({ market: market.id, orderId, side, price, lots: 1 }));
    while (quotes.length > 0) {
      await maker.execute(quotes.splice(0, 100));
    }
    return async (typed: Side, amount: string, price?: string) => {
      await open(`trade/market/${name}/${typed}`);
      await page.reload();
      await fill("Amount", amount);
      await (price === undefined ? tap("Market") : fill("Price", price));
      await tap("Review");
    };
  }

  await t.test("a review reads as many prices as the order reaches", async () => {
    const review = await list(
      "DEEP-USD",
      "sell",
      Array.from({ length: 150 }, (_, i) => 100 + i),
    );
    await review("buy", "150", "2.49");
    await see("150 LAX would trade at once, for 261.75 USD.");
  });

  await t.test("a sale's fee is not called its highest, since a better price raises it", async () => {
    const review = await list("DEAR-USD", "buy", [3000]);
    await admin("fees", "DEAR-USD", "--maker", "1%", "--taker", "1%", "--account", "0");
    await review("sell", "1", "29.00");
    await see("up to 0.29 USD at that price, and more at a better one");
  });

  await t.test("an order that partly traded is not repeated without a question", async () => {
    const review = await list("THIN-USD", "sell", Array<number>(700).fill(1));
    await review("buy", "600", "0.01");
    await tap("Buy 600 LAX");
    await see("Partly done");
    await review("buy", "600", "0.01");
    await tap("Buy 600 LAX");
    await see("You have sent this already");
  });

  await t.test("a market order looks past the user's own offer, and its receipt names the cancel", async () => {
    const review = await list("OWN-USD", "sell", [2550, 2550, 2550]);
    await review("sell", "5", "25.00");
    await tap("Sell 5 LAX");
    await reach("Posted");
    await review("buy", "3");
    await tap("Buy 3 LAX");
    await see("Bought 3 LAX for 76.50 USD. It cancelled your own order of 5 LAX at 25.00 USD.");
  });

  await t.test("a cancel that is tapped offline is sent later", async () => {
    const review = await list("AWAY-USD", "sell", []);
    await review("sell", "6", "25.00");
    await tap("Sell 6 LAX");
    await reach("Posted");
    await tap("Done");
    await see(/^Cancel$/);
    await page.context().setOffline(true);
    await tap("Cancel");
    await see("Do not send it again").finally(() => page.context().setOffline(false));
    await see("Cancelled 6 LAX");
    assert.deepEqual((await client.orders(account, { market: "AWAY-USD" })).orders, []);
  });

  await t.test("a cancel that is tapped offline outlasts a reload at once", async () => {
    const review = await list("GONE-USD", "sell", []);
    await review("sell", "4", "25.00");
    await tap("Sell 4 LAX");
    await reach("Posted");
    await tap("Done");
    await see(/^Cancel$/);
    await page.route("**/quayside.v1.*/*", (route) => route.abort());
    await Promise.all([page.waitForRequest("**/NextSequence"), tap("Cancel")]);
    await page.reload();
    await see("this is saved, and is sent once the app connects").finally(() =>
      page.unrouteAll({ behavior: "ignoreErrors" }),
    );
    await eventually(async () => (await client.orders(account, { market: "GONE-USD" })).orders.length === 0);
  });

  await t.test("a receipt adds up later fills, and a review allows for the rounding of each trade's fee", async () => {
    const review = await list("LATE-USD", "buy", Array<number>(15).fill(2510));
    await admin("fees", "LATE-USD", "--maker", "0.1%", "--taker", "0.2%", "--account", "0");
    await review("sell", "40", "25.00");
    await see("15 LAX would trade at once, for 375.74 USD after fees.", "may come to 0.14 USD more");
    await tap("Sell 40 LAX");
    await see("Sold 15 LAX for 376.50 USD, less a fee of 0.90 USD.");
    const receipt = page.url();
    const market = client.catalog.market("LATE-USD").id;
    await maker.execute(
      [8, 12].map((lots) => placeOrder({ market, orderId: 100 + lots, side: "buy", price: 2500, lots })),
    );
    const total = "Sold 35 LAX for 876.50 USD, less a fee of 1.40 USD.";
    await see(total);
    await open("spare");
    await tap("I have kept it");
    await see("Some of your open orders may end");
    await open("trade/market/LATE-USD");
    await tap("Cancel");
    await see("Cancelled 5 LAX");
    await page.goto(receipt);
    await see(total, "Of that, 20 LAX traded later.", "it was cancelled");
    await look("later-fills");
    const id = (await client.statement(account, { latest: true, limit: 1 })).lines.at(-1)?.fill?.orderId ?? 0;
    assert.match(
      await devnet.quayside("order", "show", "--account", String(account), "LATE-USD", String(id)),
      /35 LAX has traded/,
    );
  });

  await t.test("a cancel is saved behind an action that is still sending, and outlasts its expiry", async () => {
    const review = await list("HELD-USD", "sell", []);
    await review("sell", "8", "25.00");
    await tap("Sell 8 LAX");
    await reach("Posted");
    await review("sell", "9", "26.00");
    const submit = "**/quayside.v1.SequencerService/Submit";
    await page.context().route(submit, (route) => route.abort());
    try {
      await tap("Sell 9 LAX");
      await see("Do not send it again");
      const height = async () => (await client.references(0, [])).position?.height ?? 0n;
      const { limits } = JSON.parse(client.chain.genesisJson) as { limits: { inbox_blocks: number } };
      const blocksIn = (ms: number) => Math.ceil(ms / Number(client.chain.blockTimeMs));
      const late = (await height()) + BigInt(Math.max(limits.inbox_blocks, blocksIn(20_000)) + blocksIn(3000));
      await open("trade/market/HELD-USD");
      await tap("Cancel");
      await see("Do not send it again");
      await eventually(async () => ((await height()) > late ? true : undefined));
    } finally {
      await page.context().unroute(submit);
    }
    await see("Cancelled 8 LAX");
    assert.deepEqual((await client.orders(account, { market: "HELD-USD" })).orders, []);
  });

  await t.test("a receipt says what has since become of its open order", async () => {
    const review = await list("SHUT-USD", "sell", []);
    await review("sell", "7", "25.00");
    await tap("Sell 7 LAX");
    await reach("Posted");
    await admin("close", "SHUT-USD");
    await see("It is no longer open: its market closed.");
  });
  await close();
}
