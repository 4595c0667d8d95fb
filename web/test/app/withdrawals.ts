import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { formatAddress, generatePem, importKey } from "@tidewell/quayside";
import { eventually } from "../../../sdk/typescript/test/devnet.js";
import { liveKeysOf, takeOver } from "./keys.js";
import { debits, SUBMIT } from "./payments.js";
import type { App, Phone } from "./stage.js";

export const LEDGER_SUBMIT = "**/quayside.v1.LedgerService/Submit";
const LEDGER_ACCOUNT = "**/quayside.v1.LedgerService/GetAccount";

export const newAddress = async () => formatAddress((await importKey(await generatePem())).publicKey);

export async function reviewWithdrawal(
  phone: Phone,
  speed: "Standard" | "Fast",
  amount: string,
  to: string,
): Promise<void> {
  await phone.open("withdraw");
  await phone.tap(speed);
  await phone.fill("Amount", amount);
  await phone.fill("Ledger address", to);
  await phone.tap("Review");
}

export async function ledgerBalance({ devnet }: App, address: string): Promise<bigint> {
  const answer = await fetch(`http://${devnet.addresses.ledger[0] ?? ""}/quayside.v1.LedgerService/GetAccount`, {
    method: "POST",
    headers: { "Content-Type": "application/json" },
    body: JSON.stringify({ address: Buffer.from(address, "hex").toString("base64") }),
  });
  return BigInt(((await answer.json()) as { balances?: string[] }).balances?.[0] ?? 0);
}

/** Fails the phone's sends on the ledger, in the page: one that reloads or closes gets requests past its routes. */
export async function blockSends({ page }: Phone) {
  const script = `{
    const { fetch } = window;
    window.fetch = (url, options) => {
      if (!localStorage.blocksSends || !String(url).endsWith("LedgerService/Submit")) return fetch(url, options);
      window.blockedSends = (window.blockedSends ?? 0) + 1;
      return Promise.reject(new TypeError("blocked"));
    };
  } 0`;
  await page.addInitScript(script);
  await page.evaluate(`localStorage.blocksSends = 1; ${script}`);
  return () => page.evaluate("delete localStorage.blocksSends");
}

export const providerIsUp = ({ client }: App) =>
  eventually(() => client.quoteWithdrawal({ asset: 0, units: 50_000 }).catch(() => undefined));

export function withdrawalJobs(app: App): void {
  const { devnet, client } = app;
  const flags = `--verifier ${devnet.addresses.verifiers[0] ?? ""} --listen 127.0.0.1:0`.split(" ");
  devnet.background("provide", "--key", join(devnet.network, "provider.key"), "--limit", "100000 USD", ...flags);

  test("a standard withdrawal, and a fast one that nobody buys, arrive in full once they are final", async () => {
    const phone = await app.newPhone();
    const [{ account }, first, second] = await Promise.all([phone.signUp(), newAddress(), newAddress()]);
    await reviewWithdrawal(phone, "Standard", "300", first.toLowerCase());
    await phone.see("has no checksum");
    await phone.look("withdraw");
    await reviewWithdrawal(phone, "Standard", "300", first);
    await phone.tap("Withdraw 300.00 USD");
    await phone.see("Not arrived yet", "Not yet final");
    const standard = phone.page.url();

    await providerIsUp(app);
    await reviewWithdrawal(phone, "Fast", "500", second);
    await phone.see("Fee for speed");
    // An empty answer has no quotes.
    await phone.page.route("**/QuoteWithdrawal", async (route) => {
      const headers = (await route.fetch()).headers();
      await route.fulfill({ headers: { ...headers, "content-length": "0", "content-encoding": "identity" }, body: "" });
    });
    await phone.tap("Withdraw 500.00 USD");
    await phone.see("It was not paid early");
    const unsold = phone.page.url();
    await phone.page.unrouteAll({ behavior: "ignoreErrors" });

    for (const [link, to, units] of [
      [standard, first, 30_000n],
      [unsold, second, 50_000n - client.chain.ledgerFee],
    ] as const) {
      await phone.page.goto(link);
      await phone.see(`${client.catalog.formatAmount(0, units)} has been paid`);
      await phone.reach("Final");
      assert.equal(await eventually(() => ledgerBalance(app, to)), units);
    }
    assert.deepEqual(await debits(client, account, "withdrawal"), [30_000n, 50_000n]);
    await phone.close();
  });

  test("a fast withdrawal is offered however late the phone sees it, and one ledger node cannot strand it", async () => {
    const phone = await app.newPhone();
    const [to] = await Promise.all([newAddress(), phone.signUp(), providerIsUp(app)]);
    const liar = `http://${devnet.addresses.ledger[0] ?? ""}/quayside.v1.LedgerService/GetAccount`;
    const lied = new Promise((done) => phone.page.on("requestfinished", (sent) => sent.url() === liar && done(sent)));
    await phone.page.route("**/quayside.v1.LedgerService/GetAccount", (route) =>
      route.request().url() === liar
        ? route.fulfill({ json: { height: "1000000000", balances: ["1000000"], nextSequence: "77" } })
        : lied.then(() => route.continue()),
    );
    await phone.page.route(SUBMIT, (route) => route.abort());
    await reviewWithdrawal(phone, "Fast", "400.00", to);
    const promised = await phone.page.locator("dd b").innerText();
    await phone.tap("Withdraw 400.00 USD");
    await phone.see("Do not send it again");
    await phone.page.evaluate("{ const { now } = Date; Date.now = () => now() + 3_600_000; }");
    await phone.page.unroute(SUBMIT);
    await phone.see("Arrived.");
    assert.equal(await eventually(() => ledgerBalance(app, to)), client.catalog.parseAmount(promised).units);
    await phone.close();
  });

  test("a fast withdrawal arrives once, through a reload and through the loss of the phone", async () => {
    const phone = await app.newPhone();
    const [{ account, spare }, first, second] = await Promise.all([phone.signUp(), newAddress(), newAddress()]);
    async function withdrawUntilSold(amount: string, to: string): Promise<bigint> {
      await reviewWithdrawal(phone, "Fast", amount, to);
      const promised = await phone.page.locator("dd b").innerText();
      await phone.look("withdraw-fast");
      await phone.tap(`Withdraw ${amount} USD`);
      await phone.see("Receipt");
      await phone.page.reload();
      await phone.see("is being sent on");
      return client.catalog.parseAmount(promised).units;
    }
    await providerIsUp(app);
    const unblock = await blockSends(phone);
    const promised = await withdrawUntilSold("400.00", first);
    await phone.page.reload();
    await unblock();
    await phone.see("Arrived.");
    await phone.look("withdrawn");
    assert.equal(await eventually(() => ledgerBalance(app, first)), promised);

    await blockSends(phone);
    const stranded = await withdrawUntilSold("600.00", first);
    await phone.close();
    const next = await app.newPhone();
    await takeOver(next, spare);
    await next.tap("Use this phone");
    await next.see("A withdrawal is waiting for you");
    await next.fill("Ledger address", second);
    await next.tap(/^Send /);
    assert.equal(await eventually(() => ledgerBalance(app, second)), stranded);
    assert.equal(await ledgerBalance(app, first), promised);
    assert.deepEqual(await debits(client, account, "withdrawal"), [40_000n, 60_000n]);
    await next.see("Arrived.", client.catalog.formatAmount(0, stranded));
    await next.close();
  });

  test("a second phone's fast withdrawal passes through the present paper, and it learns who sent that on", async (t) => {
    const [first, second, heir] = await Promise.all([app.newPhone(), app.newPhone(), app.newPhone()]);
    t.after(() => Promise.all([first.close(), second.close(), heir.close()]));
    const [{ account, spare, number }, to] = await Promise.all([first.signUp(), newAddress()]);
    const keysBecome = (live: string) => eventually(async () => (await liveKeysOf(client, account)) === live);
    await takeOver(second, spare);
    await second.page.getByLabel("Revoke key").uncheck();
    await second.tap("Use this phone");
    await first.tap("Account");
    await first.tap("It is mine");
    await first.tap("Replace the spare key");
    const newer = await first.keepSpare("Replace the spare key");
    await keysBecome("false,true,true,true");
    await second.see("Another key can use your account");

    await providerIsUp(app);
    await second.page.route(LEDGER_ACCOUNT, (route) => route.abort()); // so it signs no send
    await reviewWithdrawal(second, "Fast", "300.00", to);
    await second.fill("Spare key", spare);
    await second.tap("Review");
    await second.see("not this account’s present spare key");
    await second.fill("Spare key", newer);
    await second.tap("Review");
    await second.tap("Withdraw 300.00 USD");
    await second.see("is being sent on");

    await takeOver(heir, newer, number);
    await heir.tap("Use this phone");
    await heir.fill("Ledger address", to);
    await heir.tap(/^Send /);
    await eventually(() => ledgerBalance(app, to));

    await second.page.unrouteAll({ behavior: "ignoreErrors" });
    await second.tap("Start again");
    await takeOver(second, newer, number);
    await second.tap("Use this phone");
    await second.tap(/Withdraw 300.00 USD, fast/);
    await second.see("Another phone has sent it on");
  });
}
