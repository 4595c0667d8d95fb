/** Trading and statements. The tests share one phone and one market maker, and build on each other. */
import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import type { TestContext } from "node:test";
import { formatAccount, placeOrder, type Side, transfer } from "@tidewell/quayside";
import { createKeyFile } from "@tidewell/quayside/node";
import { eventually } from "../../../sdk/typescript/test/devnet.js";
import { readMonth } from "../../app/src/statement/month.js";
import type { App } from "./stage.js";

const MARKET = "trade/market/LAX-USD";

export async function tradingJobs(t: TestContext, { devnet, client, newPhone }: App): Promise<void> {
  const admin = (...args: string[]) => devnet.quayside("market", ...args, "--key", devnet.faucet);
  const phone = await newPhone();
  const { page, open, tap, fill, see, card, look, reach } = phone;
  const { account } = await phone.signUp();
  const keyFile = join(devnet.folder, "maker.key");
  const key = await createKeyFile(keyFile);
  await devnet.deposit(keyFile, "50,000 USD", "900 LAX");
  const maker = await eventually(() => client.signer(key).catch(() => undefined));
  await admin("fees", "LAX-USD", "--maker", "0.1%", "--taker", "0.2%", "--account", "0");
  let orderId = 0;
  const quote = (side: Side, price: number, lots: number) =>
    placeOrder({ market: 0, orderId: orderId++, side, price, lots });
  await maker.execute(
    [0, 10, 20, 30].flatMap((away) => [quote("sell", 2550 + away, 10), quote("buy", 2540 - away, 10 + away)]),
  );

  const openOrders = async () =>
    (await client.orders(account)).orders.map(({ lots, price }) => `${lots} at ${price}`).sort();
  const hasOrders = (...wanted: string[]) => eventually(async () => String(await openOrders()) === String(wanted));

  async function review(side: Side, amount: string, price?: string) {
    await open("trade");
    await card("Markets").waitFor();
    await open(`${MARKET}/${side}`);
    await fill("Amount", amount);
    await (price === undefined ? tap("Market") : fill("Price", price));
    await tap("Review");
  }

  await t.test("a market order shows its fees first, and stops at its slippage", async () => {
    await tap("Trade");
    await tap(/^LAX-USD/);
    await see("No trades in the last hour", "25.50");
    await tap("Buy");
    await tap("Market");
    await fill("Amount", "25");
    await look("ticket-market");
    await tap("Review");
    await see(
      "25.62 USD",
      "up to 1.50 USD",
      "642.00 USD",
      "20 LAX would trade at once, for 512.03 USD after fees. 5 LAX would be dropped.",
    );
    await look("review-market");
    const usd = async () => (await client.account(account)).balances[0]?.available ?? 0n;
    const before = await usd();
    await tap("Buy 25 LAX");
    await reach("Posted");
    await see("Bought 20 LAX for 511.00 USD, plus a fee of 1.03 USD. 5 LAX did not trade, and was dropped.");
    await eventually(async () => (await usd()) === before - 51_203n);
    await look("order-receipt");
    assert.equal(await phone.control("Trade").getAttribute("aria-current"), "page");
    await tap("Done");
    await page.getByRole("img", { name: "from 25.50 to 25.60" }).tap();
    await see("Close 25.60");
  });

  await t.test(
    "an order that cannot be right is refused with its cause, and a doubtful one is questioned",
    async () => {
      for (const [amount, price, words] of [
        ["1.5", "25", "not a multiple of 1 LAX"],
        ["", "25", "an amount above zero"],
        ["1", "25,50", "the decimal mark is a point"],
        ["121", "26", "This needs 121 LAX, and you have 120 LAX"],
        ["1", "2.54", "far below the best on offer, 25.40 USD"],
      ] as const) {
        await review("sell", amount, price);
        await see(words);
      }
      await look("review-doubtful");
    },
  );

  await t.test("a limit order rests once after a double tap, partly fills, and is cancelled", async () => {
    await review("sell", "8", "25.65");
    await phone.control("Sell 8 LAX").dblclick();
    await reach("Posted");
    await see("8 LAX did not trade at once, and became an open order.");
    await hasOrders("8 at 2565");
    await open(MARKET);
    await maker.execute(quote("buy", 2565, 3));
    await see("5 LAX at 25.65 USD", "3 of 8 filled");
    await card("Order book").getByText("25.65").waitFor();
    await look("market");
    await tap("Cancel");
    await reach("Posted");
    await see("Cancelled 5 LAX at 25.65 USD.");
    await hasOrders();
    await open("trade/fills");
    await see("Sold 3 LAX at 25.65 USD", "76.95 USD · fee 0.08 USD", "Bought 10 LAX at 25.50 USD");
    await look("fills");
  });

  await t.test("an order that is lost, or whose answer is, is placed once after a reload", async () => {
    for (const [lots, arrives] of [
      ["1", false],
      ["2", true],
    ] as const) {
      await review("buy", lots, "25.00");
      let cut = false;
      await page.route("**/quayside.v1.*/*", async (route) => {
        const submits = route.request().url().includes("/Submit");
        cut ||= submits;
        if (submits && arrives) {
          await route.fetch();
        }
        await (cut ? route.abort() : route.continue());
      });
      await tap(`Buy ${lots} LAX`);
      await see("Do not send it again");
      await open(`${MARKET}/buy`);
      await card("On its way").getByText("Sending").waitFor();
      await look("ticket-under-way");
      if (arrives) {
        await hasOrders("1 at 2500", "2 at 2500");
      }
      await page.reload();
      await page.unrouteAll({ behavior: "ignoreErrors" });
      await open("trade/orders");
      await card("Your open orders").getByText(`${lots} LAX at 25.00 USD`).waitFor();
      await card("On its way").waitFor({ state: "detached" });
    }
    await look("orders");
    await review("buy", "2", "25.00");
    await tap("Buy 2 LAX");
    await see("You have sent this already");
    assert.deepEqual(await openOrders(), ["1 at 2500", "2 at 2500"]);
  });

  await t.test("the book says whose word it is, and when it is out of date", async () => {
    await open(MARKET);
    await see("Provisional", "the operator’s word");
    await page.routeWebSocket(/\/ws$/, (socket) => socket.close());
    await page.reload();
    await see("As on the public ledger");
    await page.route("**/GetBook", (route) => route.abort());
    await see("Out of date", "Prices may have moved");
    await look("market-stale");
    await maker.execute(quote("buy", 2541, 7));
    await page.unrouteAll({ behavior: "ignoreErrors" });
    await see("25.41", "As on the public ledger");
  });

  await t.test("1,000 markets can be searched, and a halted one takes cancels and no orders", async () => {
    await open("trade");
    const file = join(devnet.folder, "lanes.csv");
    const lanes = Array.from({ length: 1000 }, (_, n) => `LANE${n}-USD,,,LAX,USD,1,0.01\n`);
    await writeFile(file, ["name,decimals,supply,base,quote,lot,tick\n", ...lanes].join(""));
    await admin("import", file);
    await admin("close", "LANE999-USD");
    await admin("halt", "LAX-USD");
    await see("halted", /Show more of 1,0\d\d markets/);
    const [catalog] = await Promise.all([page.waitForResponse("**/GetChain"), page.reload()]);
    const { responseBodySize } = await catalog.request().sizes();
    assert.ok(responseBodySize < 10_000, `a phone waits for a catalog of ${responseBodySize} bytes`);
    await see("halted");
    await look("markets");
    await fill("Search", "lane99");
    await see("closed");
    assert.equal(await card("Markets").getByRole("link").count(), 11);
    await tap(/^LANE999-USD/);
    await see("This market has closed");
    assert.equal(await phone.control("Buy").count(), 0);
    await open(`trade/market/${encodeURIComponent("<img src=x>")}`);
    await see("There is no market “<img src=x>”");

    await review("buy", "1", "20");
    await see("LAX-USD is halted, and takes no orders");
    await open(MARKET);
    await tap("Cancel all");
    await tap("Cancel them all");
    await see("2 orders");
    await hasOrders();
  });

  await t.test("a month's statement is the command line's, over several pages, and its text stays text", async () => {
    const cent = (reference?: string) => transfer(account, { asset: 0, units: 1 }, { reference });
    await Promise.all(Array.from({ length: 9 }, () => maker.execute(Array.from({ length: 250 }, () => cent()))));
    const last = await maker.execute(['=HYPERLINK("x","y")', "a;-1+2", "<b>7</b>", `INV 7 @${account}`].map(cent));
    await tap("Activity");
    await see(`From ${formatAccount(maker.account)}`, "<b>7</b>");
    const badge = await card("Latest activity").locator(".badge").first().innerText();
    assert.ok(badge === "Posted" || (await client.status()).agreedBatch >= last.batch, `${badge} came too early`);

    const [download] = await Promise.all([page.waitForEvent("download"), tap("Download CSV")]);
    const month = await page.getByRole("combobox", { name: "Month" }).inputValue();
    assert.equal(download.suggestedFilename(), `statement-${account}-${month}-so-far.csv`);
    const saved = await readFile(await download.path(), "utf8");
    const told = await devnet.quayside("statement", "--account", String(account), "--since", month);
    const atAnyBlock = (csv: string) => csv.replace(/^,\d+(?=,,,closing)/gm, ",N");
    assert.equal(atAnyBlock(saved), atAnyBlock(told));
    assert.ok(saved.includes(`"'=HYPERLINK(""x"",""y"")"`));
    await see(/2,2\d\d entries, and the balances add up/, "only up to");
    await look("activity");

    // No month has ended on a devnet, so a span that has stands in for one.
    const [block] = (await client.blocks({ from: last.height, limit: 1 })).blocks;
    const before = new Date(Number(block?.timeMs)).setMilliseconds(0);
    const { file } = await readMonth(client, account, { id: month, name: "", since: Date.parse(month), before });
    const span = ["--since", month, "--before", new Date(before).toISOString()];
    assert.equal(await file.text(), await devnet.quayside("statement", "--account", String(account), ...span));
  });

  await t.test("a fill is shown as final once its batch is", async () => {
    await open("trade/fills");
    await card("Your trades").getByText("Final").first().waitFor();
  });
  await page.context().close();
}
