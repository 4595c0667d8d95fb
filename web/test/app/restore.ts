import assert from "node:assert/strict";
import { rm } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { openNetwork } from "@tidewell/quayside/node";
import { eventually } from "../../../sdk/typescript/test/devnet.js";
import { takeOver } from "./keys.js";
import { debits, pay, SUBMIT } from "./payments.js";
import type { App } from "./stage.js";
import { LEDGER_SUBMIT, ledgerBalance, newAddress, providerIsUp, reviewWithdrawal } from "./withdrawals.js";

/** It ends the stage's client, so it comes last. */
export function restoreJob(app: App): void {
  const { devnet, newPhone } = app;
  test("after a restore the app says what was lost, and pays nothing again", async (t) => {
    const [phone, late, lost, heir] = await Promise.all([newPhone(), newPhone(), newPhone(), newPhone()]);
    const [{ account }, { spare }] = await Promise.all([phone.signUp(), lost.signUp()]);
    await lost.close();
    await pay(phone, "0A", "1.00");
    await phone.reach("Posted");
    const [to] = await Promise.all([newAddress(), providerIsUp(app)]);
    await phone.page.route(LEDGER_SUBMIT, (route) => route.abort());
    await reviewWithdrawal(phone, "Fast", "400.00", to);
    const promised = await phone.page.locator("dd b").innerText();
    await phone.tap("Withdraw 400.00 USD");
    await phone.see("is being sent on");
    await devnet.quayside("backup", "ledger.tar");
    await pay(phone, "0A", "2.00", "INV-2");
    await Promise.all([phone.reach("Posted"), late.signUp()]);
    const [undone] = (await app.client.statement(account)).lines.filter(({ reference }) => reference === "INV-2");
    const lostId = (await app.client.transaction(undone?.transaction ?? 0n)).transaction?.id ?? "";
    await takeOver(heir, spare);
    await heir.tap("Use this phone");
    await heir
      .card("Sent from this phone")
      .getByText(/Posted|Final/)
      .waitFor();
    await pay(heir, "0A", "4.00");
    await heir.reach("Posted");
    await phone.page.route(SUBMIT, (route) => route.abort());
    await pay(phone, "0A", "3.00");

    const nodes = devnet.addresses.ledger.map((_, i) => i);
    await Promise.all(nodes.map((i) => devnet.kill("ledger", i)));
    await Promise.all(nodes.map((i) => rm(join(devnet.network, `ledger${i}`, "data"), { recursive: true })));
    await phone.see("This may be out of date");
    assert.doesNotMatch(await phone.card("Summary").innerText(), /only in the next/, "no time runs out in a halt");
    await phone.page.unrouteAll({ behavior: "ignoreErrors" });
    await devnet.quayside("act", "--all", devnet.network, "--backup", "ledger.tar", "--yes");
    await Promise.all(nodes.map((i) => devnet.restart("ledger", i)));

    await phone.see("The exchange was restored from a backup.", "no longer counts");
    await phone.open("sent");
    const row = (amount: string) => phone.page.getByRole("link", { name: `Pay ${amount} USD` });
    await row("1.00")
      .getByText(/Posted|Final/)
      .waitFor();
    await row("2.00").getByText("Undone").waitFor();
    await phone.look("restored");
    await late.see("so it is gone");
    for (const link of [`tx/${lostId}`, `search/${lostId}`]) {
      await late.page.goto("about:blank");
      await late.page.goto(`http://${devnet.addresses.verifiers[0] ?? ""}/#/${link}`);
      await late.see("the page keeps looking", "is lost, and will never be posted");
    }
    await heir.tap("Start again");
    await heir.see("Create an account");
    await takeOver(heir, spare);
    await heir.tap("Use this phone");
    await heir.control(/^Pay 4.00 USD.*Undone$/).waitFor();
    await pay(phone, "0A", "2.00", "INV-2");
    await phone.reach("Posted");
    const client = await openNetwork(devnet.network);
    t.after(() => client.close());
    assert.deepEqual(await debits(client, account, "transfer"), [100n, 200n]);
    assert.equal(await eventually(() => ledgerBalance(app, to)), client.catalog.parseAmount(promised).units);
  });
}
