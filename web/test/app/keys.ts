import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile, writeFile } from "node:fs/promises";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { basename, extname, join } from "node:path";
import { test } from "node:test";
import { type Client, parseAccount } from "@tidewell/quayside";
import type { Route } from "playwright-core";
import { eventually, run } from "../../../sdk/typescript/test/devnet.js";
import { pay, review, SUBMIT } from "./payments.js";
import type { App, Phone } from "./stage.js";

const STATUS = "**/quayside.v1.VerifierService/GetVerifierStatus";
export const STORED_DEVICE = `(async () => {
  const result = (request) => new Promise((resolve) => (request.onsuccess = () => resolve(request.result)));
  const db = await result(indexedDB.open((await indexedDB.databases())[0].name));
  return (await result(db.transaction("device").objectStore("device").getAll()))[0];
})()`;

/** Whether each key that the phone has stored can be read out, by its name. */
function storedKeys({ page }: Phone): Promise<Record<string, boolean>> {
  return page.evaluate(`${STORED_DEVICE}.then(({ phone, spare, purses }) => {
    const held = Object.entries({ phone, spare, purse: purses[0] }).filter(([, key]) => key);
    return Object.fromEntries(held.map(([name, key]) => [name, key.secret.extractable]));
  })`);
}

/** Whether each of an account's keys works, oldest first. */
export const liveKeysOf = async (client: Client, account: bigint) =>
  (await client.account(account)).keys.map(({ revoked }) => !revoked).join();

export async function takeOver(phone: Phone, spare: string, number = ""): Promise<void> {
  await phone.open();
  await phone.tap("I have a spare key");
  await phone.fill("Spare key", spare);
  await phone.fill("Account number", number);
  await phone.tap("Find my account");
}

/** Has the phone send a transaction, and leaves the page before that is posted. */
export async function sendAndLeave(phone: Phone, send: () => Promise<unknown>): Promise<void> {
  const held = new Promise<Route>((hold) => void phone.page.route(SUBMIT, hold));
  await send();
  const sent = (await held).request();
  await phone.page.goto("about:blank");
  await phone.page.unrouteAll({ behavior: "ignoreErrors" });
  await phone.page.request.fetch(sent);
}

const TYPES = new Map(Object.entries({ ".js": "text/javascript", ".css": "text/css", ".svg": "image/svg+xml" }));

export function keyJobs({ devnet, client, origin, newPhone }: App): void {
  const liveKeys = (account: bigint) => liveKeysOf(client, account);

  test("an operator opens an account for a sign-up code, with the app on a plain static host", async (t) => {
    await devnet.quayside("app", "export", "site", "--contact", '<b>"Ann" & co</b>');
    const host = createServer(({ url = "" }, response) => {
      response.setHeader("Content-Type", TYPES.get(extname(url)) ?? "text/html");
      readFile(join(devnet.folder, "site", basename(url) || "index.html")).then(
        (file) => response.end(file),
        () => response.writeHead(404).end(),
      );
    });
    await once(host.listen(0, "127.0.0.1"), "listening");
    t.after(() => host.close().closeAllConnections());
    const phone = await newPhone({}, `http://127.0.0.1:${(host.address() as AddressInfo).port}`);
    await phone.open();
    await phone.see("Create an account");
    await phone.look("welcome");
    await phone.tap("Create an account");
    await phone.look("spare");
    const spare = await phone.keepSpare("Finish");
    await phone.see('<b>"Ann" & co</b>');
    await phone.look("sign-up-code");
    const code = await phone.card("Sign-up code").locator("code").innerText();
    await writeFile(join(devnet.folder, "new.csv"), `public key\n${code}\n`);
    await devnet.quayside("key", "new", "office.key");
    await fetch(`${origin}/faucet`, {
      method: "POST",
      body: (await devnet.quayside("key", "show", "office.key")).trim(),
    });
    await devnet.quayside("onboard", "--key", "office.key", "new.csv");
    await phone.see("0.00 USD");
    assert.deepEqual(await storedKeys(phone), { phone: false, spare: false, purse: false });

    const number = await phone.number();
    await devnet.quayside("transfer", "--key", "office.key", "--to", number, "20", "USD");
    await eventually(async () => !("spare" in (await storedKeys(phone))));
    assert.equal(await liveKeys(parseAccount(number)), "true,true");

    const typing = run(join(devnet.folder, "quayside"), ["app", "spare-key", "spare.key"], { cwd: devnet.folder });
    typing.child.stdin?.end(spare.toLowerCase());
    assert.ok((await typing).stdout.includes(code), "the command line reads the same key from the paper");
    await phone.close();
  });

  test("a new phone takes over with the spare key, and the spare key can be replaced", async () => {
    const [old, next, third] = await Promise.all([newPhone(), newPhone({ colorScheme: "dark" }), newPhone()]);
    const { spare, account, number } = await old.signUp();
    await takeOver(next, (spare.startsWith("2") ? "3" : "2") + spare.slice(1));
    await next.see("has a typing error");
    await next.fill("Spare key", spare.toLowerCase().replaceAll(" ", "-").replaceAll("0", "o"));
    await next.tap("Find my account");
    await next.see(number);
    await next.look("take-over");
    await next.tap("Use this phone");
    await old.see("This phone is signed out", "has been revoked");
    assert.equal(await liveKeys(account), "true,false,true");
    await old.close();

    await next.tap("Account");
    await next.see(/^This phone[\da-f]/);
    await next.look("account");
    await next.tap("Replace the spare key");
    const newer = await next.keepSpare("Replace the spare key");
    await eventually(async () => (await liveKeys(account)) === "false,false,true,true");
    await takeOver(third, spare);
    await third.see(`does not work for account ${number}`);
    await third.page.reload();
    await takeOver(third, newer, number);
    await third.tap("Use this phone");
    await next.see("This phone is signed out");
    await pay(third, "0A", "1.00");
    await third.reach("Posted");
    await Promise.all([next.close(), third.close()]);
  });

  test("a form outlasts the end of a takeover that the screen has not yet read", async (t) => {
    const [old, next] = await Promise.all([newPhone(), newPhone()]);
    t.after(() => Promise.all([old.close(), next.close()]));
    const hold = (url: string) => new Promise<Route>((held) => void next.page.route(url, held));
    await takeOver(next, (await old.signUp()).spare);
    const submitted = hold(SUBMIT);
    await next.tap("Use this phone");
    const sent = (await submitted).request();
    await review(next, "0A", "1.00");
    await next.see("Check and confirm");
    await hold(STATUS); // so the screen keeps the keys that it has read
    await next.page.request.fetch(sent);
    await eventually(() => next.page.evaluate<boolean>(`${STORED_DEVICE}.then(({ change }) => !change)`));
    await next.page.unrouteAll({ behavior: "ignoreErrors" });
    await next.tap("Pay 1.00 USD");
    await next.reach("Posted");
  });

  test("a takeover also revokes a key that was added after it listed them, and spares one that is unticked", async () => {
    const [old, thief, next] = await Promise.all([newPhone(), newPhone(), newPhone()]);
    const { spare, account } = await old.signUp();
    for (const phone of [next, thief]) {
      await takeOver(phone, spare);
      await phone.page.getByLabel("Revoke key").uncheck();
    }
    await thief.tap("Use this phone");
    await eventually(async () => (await liveKeys(account)) === "true,true,true");
    await next.tap("Use this phone");
    await thief.see("This phone is signed out");
    await eventually(async () => (await liveKeys(account)) === "true,true,false,true");
    await Promise.all([old.close(), thief.close(), next.close()]);
  });

  for (const intruded of [false, true]) {
    const when = intruded ? "even if another came before its own" : "when its own came next";
    test(`a phone that is closed during its takeover spares later keys, ${when}`, async (t) => {
      const [first, second, between] = await Promise.all([newPhone(), newPhone(), newPhone()]);
      t.after(() => Promise.all([first.close(), second.close(), between.close()]));
      const { spare, account } = await first.signUp();
      for (const phone of [second, between]) {
        await takeOver(phone, spare);
        await phone.page.getByLabel("Revoke key").uncheck();
      }
      if (intruded) {
        await between.tap("Use this phone");
        await eventually(async () => (await liveKeys(account)) === "true,true,true");
        await between.page.goto("about:blank");
      }
      await sendAndLeave(second, () => second.tap("Use this phone"));
      const own = await eventually(async () => (await client.account(account)).keys[intruded ? 3 : 2]);
      await first.open("account");
      const keep = first.page
        .getByRole("listitem")
        .filter({ hasText: own.publicKey.slice(0, 6) })
        .getByText("It is mine");
      await keep.click();
      await keep.waitFor({ state: "detached" });
      await first.open("spare");
      await first.keepSpare("Replace the spare key");
      const wanted = intruded ? "false,true,false,true,true" : "false,true,true,true";
      await eventually(async () => (await liveKeys(account)) === wanted);
      await second.open();
      await eventually(() => second.page.evaluate<boolean>(`${STORED_DEVICE}.then(({ change }) => !change)`));
      await pay(second, "0A", "1.00");
      await second.reach("Posted");
      assert.equal(await liveKeys(account), wanted);
    });
  }

  test("a sign-up that asks again draws the faucet once", async () => {
    const phone = await newPhone();
    const [asked, { account }] = await Promise.all([phone.page.waitForRequest("**/faucet*"), phone.signUp()]);
    await phone.page.request.fetch(asked);
    await pay(phone, "0A", "1.00");
    await phone.reach("Posted");
    assert.equal((await client.account(account)).balances[1]?.available, 100n);
    await phone.close();
  });

  test("a page that is not secure says so, and makes no keys", async () => {
    const phone = await newPhone({}, "http://app.test");
    await phone.page.route("**", async (route) => {
      const response = await route.fetch({ url: origin + new URL(route.request().url()).pathname });
      await route.fulfill({ response });
    });
    await phone.open();
    await phone.see("This address is not secure");
    assert.equal(await phone.page.getByRole("button").count(), 0);
    await phone.close();
  });
}
