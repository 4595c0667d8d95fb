import assert from "node:assert/strict";
import { rm } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { openNetwork } from "@tidewell/quayside/node";
import { debits, pay, SUBMIT } from "./payments.js";
import type { App } from "./stage.js";

/** It ends the stage's client, so it comes last. */
export function restoreJob({ devnet, newPhone }: App): void {
  test("after a restore the app says what was lost, and pays nothing again", async (t) => {
    const [phone, late] = await Promise.all([newPhone(), newPhone()]);
    const { account } = await phone.signUp();
    await pay(phone, "0A", "1.00");
    await phone.reach("Posted");
    await devnet.quayside("backup", "ledger.tar");
    await pay(phone, "0A", "2.00", "INV-2");
    await Promise.all([phone.reach("Posted"), late.signUp()]);
    await phone.page.route(SUBMIT, (route) => route.abort());
    await pay(phone, "0A", "3.00");

    const nodes = devnet.addresses.ledger.map((_, i) => i);
    await Promise.all(nodes.map((i) => devnet.kill("ledger", i)));
    await Promise.all(nodes.map((i) => rm(join(devnet.network, `ledger${i}`, "data"), { recursive: true })));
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
    await pay(phone, "0A", "2.00", "INV-2");
    await phone.reach("Posted");
    const client = await openNetwork(devnet.network);
    t.after(() => client.close());
    assert.deepEqual(await debits(client, account, "transfer"), [100n, 200n]);
  });
}
