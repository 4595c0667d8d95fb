/** A real devnet, its app, and phones in real Chromium. SCREENSHOTS names a folder for pictures. */
import assert from "node:assert/strict";
import { join } from "node:path";
import { after } from "node:test";
import { parseAccount } from "@tidewell/quayside";
import { openNetwork } from "@tidewell/quayside/node";
import axe from "axe-core";
import type { BrowserContextOptions, Page } from "playwright-core";
import { launchChromium } from "../../../sdk/typescript/test/chromium.js";
import { Devnet, eventually } from "../../../sdk/typescript/test/devnet.js";

const SCREEN = { width: 360, height: 740 };

type Text = string | RegExp;

function phoneOf(page: Page, origin: string) {
  const troubles: string[] = [];
  page.on("pageerror", (error) => troubles.push(error.message));
  page.on("dialog", (dialog) => troubles.push(`a dialog: ${dialog.message()}`));
  page.on("console", (line) => line.text().includes("Content Security Policy") && troubles.push(line.text()));

  const open = (fragment = "") => page.goto(`${origin}/#/${fragment}`);
  const card = (name: Text) => page.getByRole("region", { name });
  const control = (name: Text) =>
    page
      .getByRole("button", { name, exact: true })
      .or(page.getByRole("link", { name, exact: true }))
      .or(page.getByRole("radio", { name }))
      .first();
  const tap = (name: Text) => control(name).click();
  const fill = (label: string, text: string) => page.getByRole("textbox", { name: label }).fill(text);

  async function see(...texts: Text[]): Promise<void> {
    for (const text of texts) {
      await page
        .getByText(text)
        .first()
        .waitFor()
        .catch(async (cause: unknown) => {
          throw new Error(`no ${String(text)} in:\n${await page.locator("body").innerText()}\n${troubles.join("\n")}`, {
            cause,
          });
        });
    }
  }

  /** Checks that the screen fits, that axe finds no fault of access in it, and that nothing has gone wrong so far. */
  async function look(name: string): Promise<void> {
    if (process.env.SCREENSHOTS) {
      await page.screenshot({ path: join(process.env.SCREENSHOTS, `app-${name}.png`), fullPage: true });
    }
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), SCREEN.width, `${name} is too wide`);
    assert.doesNotMatch(await page.locator("body").innerText(), /undefined|NaN|\[object|has stopped/);
    if (!(await page.evaluate("'axe' in window"))) {
      await page.evaluate(axe.source);
    }
    const { violations } = await page.evaluate<axe.AxeResults>(
      "axe.run({ runOnly: ['wcag2a', 'wcag2aa', 'wcag21a', 'wcag21aa'], preload: false, resultTypes: ['violations'] })",
    );
    const faults = violations.flatMap(({ nodes }) => nodes.map((node) => `${node.html}: ${node.failureSummary ?? ""}`));
    assert.deepEqual([...faults, ...troubles], []);
  }

  /** Makes the phone's keys, and returns the spare key's code. */
  async function makeKeys(): Promise<string> {
    await open();
    await tap("Create an account");
    return keepSpare("Finish");
  }

  async function keepSpare(button: string): Promise<string> {
    const code = await card("Spare key").locator("code").innerText();
    await tap("I have kept it");
    await fill("Spare key", code);
    await tap(button);
    return code.replace(/\s+/g, " ").trim();
  }

  /** The account's number, once there is one. */
  async function number(): Promise<string> {
    return (
      await page
        .getByRole("banner")
        .getByText(/^Account /)
        .innerText()
    ).replace("Account ", "");
  }

  /** Gets an account from the faucet, and waits until the phone has its own key there. */
  async function signUp() {
    const spare = await makeKeys();
    await see("100 LAX");
    await control(/^Start using this phone’s key.*(Posted|Final)$/).waitFor();
    await card("Balance").getByText(/^9,99/).waitFor();
    return { spare, number: await number(), account: parseAccount(await number()) };
  }

  /** Waits until a receipt shows that a state has been reached. */
  const reach = (state: "Accepted" | "Posted" | "Final") =>
    page.getByRole("listitem", { name: `${state}: yes` }).waitFor();

  /** Leaves the app first, since a page that is closing gets requests past its routes. */
  async function close(): Promise<void> {
    const context = page.context();
    await Promise.all(context.pages().map((tab) => tab.goto("about:blank")));
    await context.close();
  }

  return { page, close, open, card, control, tap, fill, see, look, makeKeys, keepSpare, number, signUp, reach };
}

export type Phone = ReturnType<typeof phoneOf>;
export type App = Awaited<ReturnType<typeof openApp>>;

export async function openApp(blockTime = "100ms", flags?: string[]) {
  const devnet = await Devnet.start(blockTime, 1, flags);
  const client = await openNetwork(devnet.network);
  const browser = await launchChromium();
  after(async () => {
    client.close();
    await browser.close();
    await devnet.close();
  });
  const origin = devnet.addresses.app;
  // Tests use the devnet's own faucet key meanwhile.
  const giver = (await devnet.quayside("key", "new", "giver.key")).trim();
  for (const asset of ["USD", "LAX"]) {
    await devnet.quayside("send", "--key", devnet.faucet, "--to", giver, "1000000", asset);
  }
  devnet.background("app", "serve", "--listen", new URL(origin).host, "--faucet", "giver.key");
  await eventually(() => fetch(origin).catch(() => undefined));

  /** A browser with nothing stored. */
  async function newPhone(options: BrowserContextOptions = {}, at = origin): Promise<Phone> {
    const deviceScaleFactor = process.env.SCREENSHOTS ? 2 : 1;
    const context = await browser.newContext({
      viewport: SCREEN,
      hasTouch: true,
      reducedMotion: "reduce",
      deviceScaleFactor,
      ...options,
    });
    context.setDefaultTimeout(Number(process.env.PATIENCE_MS ?? 120_000));
    return phoneOf(await context.newPage(), at);
  }

  /** Another tab of a phone's browser. */
  const newTab = async ({ page }: Phone) => phoneOf(await page.context().newPage(), origin);

  return { devnet, client, origin, newPhone, newTab };
}
