/** A real devnet, and its first verifier's explorer in real Chromium. SCREENSHOTS names a folder for pictures. */
import assert from "node:assert/strict";
import { join } from "node:path";
import { after } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { openNetwork } from "@tidewell/quayside/node";
import { launchChromium } from "../../sdk/typescript/test/chromium.js";
import { Devnet } from "../../sdk/typescript/test/devnet.js";

const [WIDE, PHONE] = [1360, 360];

/** Runs in the page. */
function unseenCells(): string[] {
  const unseen = [...document.querySelectorAll("td:not(:empty)")].filter((cell) => {
    const [box, frame] = [cell, cell.closest(".scroll") ?? cell].map((node) => node.getBoundingClientRect());
    return !box?.width || box.right > (frame?.right ?? 0) + 1;
  });
  return unseen.map((cell) => cell.textContent);
}

export async function openStage(blockTime: string, flags?: string[]) {
  const devnet = await Devnet.start(blockTime, 0, flags);
  const client = await openNetwork(devnet.network);
  const browser = await launchChromium();
  after(async () => {
    client.close();
    await browser.close();
    await devnet.close();
  });
  const origin = `http://${devnet.addresses.verifiers[0] ?? ""}`;
  const page = await browser.newPage({ viewport: { width: WIDE, height: 900 } });
  page.setDefaultTimeout(120_000);
  const troubles: string[] = [];
  page.on("pageerror", (error) => troubles.push(error.message));
  page.on("dialog", (dialog) => troubles.push(`a dialog: ${dialog.message()}`));
  page.on("request", (request) => !request.url().startsWith(origin) && troubles.push(`a request to ${request.url()}`));
  page.on("console", (line) => line.text().includes("Content Security Policy") && troubles.push(line.text()));

  const open = (fragment: string) => page.goto(`${origin}/#/${fragment}`);
  const card = (name: string | RegExp) => page.getByRole("region", { name });

  async function see(...texts: (string | RegExp)[]): Promise<void> {
    for (const text of texts) {
      await page.getByText(text).first().waitFor();
    }
  }

  async function search(query: string): Promise<void> {
    await page.getByRole("searchbox").fill(query);
    await page.keyboard.press("Enter");
  }

  /** Checks that the page fits a desk and a phone, and that nothing has gone wrong so far. */
  async function look(name: string): Promise<void> {
    for (const width of [PHONE, WIDE]) {
      await page.setViewportSize({ width, height: 900 });
      await sleep(100);
      assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), width, `${name} is too wide`);
      assert.deepEqual(await page.evaluate(unseenCells), [], `${name} hides or clips these at ${width}`);
      if (process.env.SCREENSHOTS) {
        await page.screenshot({ path: join(process.env.SCREENSHOTS, `${name}-${width}.png`), fullPage: true });
      }
    }
    assert.doesNotMatch(await page.locator("body").innerText(), /undefined|NaN|\[object|could not be drawn/);
    assert.deepEqual(troubles, []);
  }

  return { devnet, client, page, open, card, see, search, look };
}
