/** Times the app on a slow phone: 1.6 Mbit/s down, 750 kbit/s up, 150 ms a round trip, and SLOWDOWN times less processor. */
import { test } from "node:test";
import { review } from "../test/app/payments.js";
import { openApp, type Phone } from "../test/app/stage.js";

const RUNS = 5;
const LINE = { offline: false, latency: 150, downloadThroughput: 1.6e6 / 8, uploadThroughput: 750e3 / 8 };

async function slowDown({ page }: Phone) {
  const devtools = await page.context().newCDPSession(page);
  await devtools.send("Network.enable");
  await devtools.send("Network.emulateNetworkConditions", LINE);
  await devtools.send("Emulation.setCPUThrottlingRate", { rate: Number(process.env.SLOWDOWN ?? 1) });
  return devtools;
}

/** By the page's own clock, which starts with its navigation. */
async function msUntil({ page }: Phone, selector: string): Promise<number> {
  const shown = await page.waitForFunction((wanted) => document.querySelector(wanted) && performance.now(), selector);
  return Number(await shown.jsonValue());
}

test("the app on a slow phone", async () => {
  const app = await openApp("2s");
  const rows = [];
  for (let run = 0; run < RUNS; run++) {
    const phone = await app.newPhone();
    const devtools = await slowDown(phone);
    const load = async (selector: string) => {
      await phone.page.goto("about:blank");
      await phone.page.goto(app.origin, { waitUntil: "commit" });
      return Math.round(await msUntil(phone, selector));
    };
    const welcome = await load(".welcome button");
    await phone.signUp();
    const cached = await load(".balance");
    await devtools.send("Network.clearBrowserCache");
    const uncached = await load(".balance");
    await review(phone, "0A", "1.00");
    await phone.see("Check and confirm");
    const tapped = await phone.page.evaluate(() => performance.now());
    await phone.tap("Pay 1.00 USD");
    const accepted = Math.round((await msUntil(phone, ".steps .done")) - tapped);
    const posted = Math.round((await msUntil(phone, ".steps .done + .done")) - tapped);
    rows.push({ welcome, "balance, no cache": uncached, "balance, cached": cached, accepted, posted });
    await phone.close();
  }
  console.table(rows);
});
