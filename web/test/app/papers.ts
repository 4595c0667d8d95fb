/** Whatever befalls a change of the spare key, a paper that the user holds must work. */
import assert from "node:assert/strict";
import { test } from "node:test";
import type { Route } from "playwright-core";
import { eventually } from "../../../sdk/typescript/test/devnet.js";
import { accountTools, replaceSpare } from "./accounts.js";
import { liveKeysOf, STORED_DEVICE, takeOver } from "./keys.js";
import { SUBMIT } from "./payments.js";
import type { App } from "./stage.js";

export function paperJobs(app: App): void {
  const { devnet, client } = app;
  const { keysBecome, phoneFor, newOffice, keyFileOf, emptyWith, works, signUpAndLose } = accountTools(app);

  test("a replacement that cannot pay ends the old paper only once the new one works, or when told to", async (t) => {
    const phone = await phoneFor(t);
    const [{ spare, account, number }, office] = await Promise.all([phone.signUp(), newOffice()]);
    await emptyWith(await keyFileOf(spare, number), account);
    const free = await replaceSpare(phone);
    await keysBecome(account, "false,true,true");
    await devnet.quayside("transfer", "--key", office, "--to", number, "20", "USD");
    const file = await keyFileOf(free, `${number}-free`);
    await phone.see("20.00 USD");

    // The money goes after the phone has signed.
    await phone.page.route(SUBMIT, (route) => route.abort());
    await Promise.all([phone.page.waitForRequest(SUBMIT), replaceSpare(phone)]);
    const all = ["--account", number, "--to", "0", "20.00 USD"];
    await devnet.quayside("transfer", "--key", file, ...all);
    await phone.page.unrouteAll({ behavior: "ignoreErrors" });
    const settled = () =>
      eventually(() => phone.page.evaluate<boolean>(`${STORED_DEVICE}.then(({ change }) => !change)`));
    await settled();
    assert.ok(await works(account, free), "no paper works");
    const third = await replaceSpare(phone);
    await phone.card("Balance").waitFor();
    await phone.see("Keep your old paper", "Your new spare key does not work yet");
    await settled();
    assert.ok(await works(account, free), "no paper works after a second try");

    await phone.tap("your keys");
    await phone.look("old-paper-stays");
    await phone.tap("Revoke");
    await phone.see("This may be the only spare key that works");
    await phone.tap("Revoke it");
    await keysBecome(account, "false,true,false");
    await devnet.quayside("transfer", "--key", office, "--to", number, "20", "USD");
    await eventually(() => works(account, third));
  });

  test("a phone with no key of its own gives the free key to the new paper, and gets its own later", async (t) => {
    const phone = await phoneFor(t);
    const { account, office } = await signUpAndLose(phone, "40", "LAX");
    const newer = await replaceSpare(phone);
    await keysBecome(account, "false,true");
    assert.ok(await works(account, newer), "no paper works");
    await devnet.quayside("transfer", "--key", office, "--to", String(account), "20", "USD");
    await keysBecome(account, "false,true,true");
    await phone.see("Add this phone’s key");
    await phone.page.reload();
    await phone.see("40 LAX");
  });

  test("a key that the old paper adds before it ends is revoked with it", async (t) => {
    const phone = await phoneFor(t);
    const { spare, account, number } = await phone.signUp();
    const [file, thief] = await Promise.all([
      keyFileOf(spare, number),
      devnet.quayside("key", "new", `${number}-thief.key`),
    ]);
    const submitted = new Promise<Route>((held) => void phone.page.route(SUBMIT, held));
    await replaceSpare(phone);
    await phone.page.request.fetch((await submitted).request());
    await eventually(async () => (await client.account(account)).keys[2]);
    assert.equal(await liveKeysOf(client, account), "true,true,true");
    await devnet.quayside("key", "add", "--key", file, thief.trim(), "--full-rights");
    await phone.page.goto("about:blank");
    await phone.page.unrouteAll({ behavior: "ignoreErrors" });
    await phone.open();
    await keysBecome(account, "false,true,true,false");
  });

  test("a reload asks for the paper that was shown, at sign-up and at a replacement", async (t) => {
    const [phone, next] = await Promise.all([phoneFor(t), phoneFor(t)]);
    async function showAndReload(): Promise<string> {
      const code = await phone.card("Spare key").locator("code").innerText();
      await phone.tap("I have kept it");
      await phone.page.reload();
      await phone.see("does not work yet");
      return code;
    }
    await phone.open();
    await phone.tap("Create an account");
    const first = await showAndReload();
    await phone.fill("Spare key", first);
    await phone.tap("Finish");
    await phone.control(/^Start using this phone’s key/).waitFor();

    await phone.open("spare");
    const dropped = await showAndReload();
    await phone.tap("Back");
    await phone.see("will never work");
    const second = await showAndReload();
    await phone.look("paper-resumed");
    await phone.fill("Spare key", dropped);
    await phone.tap("Replace the spare key");
    await phone.see("That is another spare key");
    await phone.fill("Spare key", second);
    await phone.tap("Replace the spare key");
    await phone.see("Revoke old keys");
    await takeOver(next, second, await phone.number());
    await next.see("Move to this phone");
  });
}
