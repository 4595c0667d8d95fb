/** A fast withdrawal that nobody has bought must reach its owner, and nobody else. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { verifier } from "@tidewell/quayside";
import { eventually } from "../../../sdk/typescript/test/devnet.js";
import { Spare } from "../../app/src/keys.js";
import { expectKnownBug } from "../known-bug.js";
import { accountTools, replaceSpare } from "./accounts.js";
import { amend, answer } from "./fees.js";
import { STORED_DEVICE, takeOver } from "./keys.js";
import type { App, Phone } from "./stage.js";
import { blockSends, ledgerBalance, newAddress, providerIsUp, reviewWithdrawal } from "./withdrawals.js";

/** Release 0.4.0 stored an inherited purse like any other. */
const AS_RELEASED = `(async () => {
  const result = (request) => new Promise((resolve) => (request.onsuccess = () => resolve(request.result)));
  const db = await result(indexedDB.open((await indexedDB.databases())[0].name));
  const devices = db.transaction("device", "readwrite").objectStore("device");
  const device = await result(devices.get("this"));
  device.purses.forEach((purse) => delete purse.account);
  await result(devices.put(device, "this"));
})()`;

export function purseJobs(app: App): void {
  const { client } = app;
  const { phoneFor, keysBecome } = accountTools(app);

  async function withdrawUnsold(phone: Phone, to: string): Promise<void> {
    await providerIsUp(app);
    await reviewWithdrawal(phone, "Fast", "900.00", to);
    await phone.see("Fee for speed");
    await phone.page.route("**/QuoteWithdrawal", async (route) => answer(route, await route.fetch(), new Uint8Array()));
    await phone.tap("Withdraw 900.00 USD");
    await phone.see("It was not paid early");
  }

  test("a revoked phone's next account cannot redirect its withdrawal, which a new phone sees with no reload", async (t) => {
    const [old, next] = await Promise.all([phoneFor(t), phoneFor(t)]);
    const [{ spare }, to] = await Promise.all([old.signUp(), newAddress()]);
    const unblock = await blockSends(old);
    await withdrawUnsold(old, to);
    await takeOver(next, spare);
    await next.tap("Use this phone");
    await old.tap("Start again");
    await old.signUp();
    await next.see("A withdrawal is waiting for you");

    for (const stored of ["now", "by the released app"]) {
      await old.page.reload();
      await old.see("100 LAX", /^Deposit|^From /);
      await eventually(() => old.page.evaluate<boolean>("window.blockedSends > 20")); // several tries at every node
      assert.equal(await old.page.getByLabel("Ledger address").count(), 0, `it offers money that was stored ${stored}`);
      await old.page.evaluate(AS_RELEASED);
    }
    await old.look("earlier-account");
    await expectKnownBug("AP901", "can still sign", async () => {
      const signers = await old.page.evaluate<number>(`${STORED_DEVICE}.then(({ phone, purses }) =>
        purses.filter((purse) => purse.phone !== phone.publicKey && purse.secret.usages.includes("sign")).length)`);
      assert.equal(signers, 0, "a program in the revoked phone's browser can still sign for its purse");
    });
    await unblock();
    assert.equal(await eventually(() => ledgerBalance(app, to)), 90_000n - client.chain.ledgerFee);
  });

  test("a replaced paper finds a lost phone's withdrawal, and the new phone sells it", async (t) => {
    const [lost, next] = await Promise.all([app.newPhone(), phoneFor(t)]);
    const [{ spare, account, number }, to] = await Promise.all([lost.signUp(), newAddress()]);
    await lost.page.route("**/quayside.v1.LedgerService/*", (route) => route.abort()); // so it sends nothing on
    await withdrawUnsold(lost, await newAddress());
    const newer = await replaceSpare(lost);
    await keysBecome(account, "false,true,true");
    await lost.close();

    // However slow the machine is, the new phone comes before the payout.
    await amend(next, "GetVerifierStatus", verifier.GetVerifierStatusResponseSchema, { agreedBatch: 0n });
    await amend(next, "GetWithdrawal", verifier.GetWithdrawalResponseSchema, { paid: false });
    await takeOver(next, spare);
    await next.see("keep this one for any fast withdrawal");
    await next.page.reload();
    await takeOver(next, newer, number);
    await next.tap("Use this phone");
    await next.control(/^Add this phone’s key.*(Posted|Final)$/).waitFor();
    await next.tap("Account");
    await next.see(/^This phone[\da-f]/);
    await next.tap("Find a lost phone’s fast withdrawal");
    await next.fill("Spare key", new Spare().groups.join(" "));
    await next.tap("Find it");
    await next.see("No withdrawal is waiting for this paper");
    await next.fill("Spare key", spare);
    await next.tap("Find it");
    await next.see("A withdrawal is not finished");
    await next.look("unfinished");
    await next.card("A withdrawal is not finished").getByRole("textbox").fill(to);
    await next.tap("Finish it here");
    await next.tap(/^Try again/);
    await next.page.unrouteAll({ behavior: "ignoreErrors" });
    await next.see("Arrived.");
    const arrived = await eventually(() => ledgerBalance(app, to));
    const usd = (units: bigint) => client.catalog.formatAmount(0, units);
    await next.see(`${usd(arrived)} has been paid`);
    for (const fee of [90_000n - arrived, client.chain.withdrawalFee]) {
      await next.card("Details").getByText(usd(fee), { exact: true }).first().waitFor();
    }
    await next.look("withdrawn-fees");
  });
}
