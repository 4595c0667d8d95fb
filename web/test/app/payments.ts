import assert from "node:assert/strict";
import { test } from "node:test";
import type { Client } from "@tidewell/quayside";
import { eventually } from "../../../sdk/typescript/test/devnet.js";
import type { App, Phone } from "./stage.js";

export const SUBMIT = "**/quayside.v1.SequencerService/Submit";

export async function review(phone: Phone, to: string, amount: string, invoice = ""): Promise<void> {
  await phone.open("pay");
  await phone.fill("To account", to);
  await phone.fill("Amount", amount);
  await phone.fill("Invoice number", invoice);
  await phone.tap("Review");
}

export async function pay(phone: Phone, to: string, amount: string, invoice = ""): Promise<void> {
  await review(phone, to, amount, invoice);
  await phone.tap(`Pay ${amount} USD`);
  await phone.see("Receipt");
}

/** What the chain says has left an account for a reason. */
export async function debits(client: Client, account: bigint, why: string): Promise<bigint[]> {
  await client.escrow();
  client.saw({ height: client.height + 1n }); // the phone may have read another verifier
  const { lines } = await client.statement(account);
  return lines.filter(({ reason, debit }) => reason === why && debit > 0n).map(({ debit }) => debit);
}

export function paymentJobs({ client, newPhone, newTab }: App): void {
  test("a carrier asks for a payment, and the shipper can pay it only once", async () => {
    const [carrier, shipper] = await Promise.all([newPhone(), newPhone()]);
    const [{ number }, { account }] = await Promise.all([carrier.signUp(), shipper.signUp()]);
    const invoice = "<img src=x> 2027/07 #1%";
    await carrier.tap("Request");
    await carrier.fill("Amount", "1,250.50");
    await carrier.fill("Invoice number", invoice);
    await carrier.tap("Create request");
    await carrier.see("Not paid yet");
    await carrier.look("request");
    const link = await carrier.card("Request").locator("code").innerText();

    const second = await newTab(shipper);
    for (const tab of [second, shipper]) {
      await tab.page.goto(link);
      await tab.tap("Review");
      await tab.see("Check and confirm", invoice);
    }
    await shipper.look("confirm");
    await shipper.tap("Pay 1,250.50 USD");
    await shipper.reach("Posted");
    await shipper.look("receipt");
    await second.tap("Pay 1,250.50 USD");
    await second.see("Not done", "had been paid already");
    await second.page.goto(link);
    await second.tap("Review");
    await second.see("You have paid this invoice already");
    await second.page.close();
    await carrier.see(/^Paid$/, "Received 1,250.50 USD");
    await carrier.look("request-paid");
    await carrier.open();
    await carrier.see("+1,250.50 USD", invoice);
    await carrier.look("home");
    await carrier.close();

    await pay(shipper, number, "1,250.50", "IMG SRC X 2027-7-1");
    await shipper.see("very similar invoice number");
    assert.deepEqual(await debits(client, account, "transfer"), [125_050n]);
    await shipper.tap("It is another invoice");
    await shipper.tap("Pay it as well");
    await shipper.reach("Posted");
    await pay(shipper, "0A", "7.00", invoice); // another payee's invoice of the same number
    await shipper.reach("Posted");
    assert.deepEqual(await debits(client, account, "transfer"), [125_050n, 125_050n, 700n]);

    for (const [to, amount, says] of [
      ["0", "1", "with its last letter"],
      ["1A", "1", "has a typing error"],
      ["1234Y", "1", "There is no account 1234Y"],
      ["0A", "1,50", "the decimal mark is a point"],
      ["0A", "0", "more than zero"],
      ["0A", "99999", "You have only"],
    ] as const) {
      await review(shipper, to, amount);
      await shipper.page.getByRole("alert").getByText(says).waitFor();
    }
    await shipper.look("pay");
    await shipper.close();
  });

  test("what the app calls not sent has no effect, even if a sequencer gets it later", async () => {
    const phone = await newPhone();
    const { account } = await phone.signUp();
    const { index: key, nextSequence: sequence } = await eventually(async () =>
      (await client.account(account)).keys.find((one) => !one.openedAccount && one.nextSequence > 0n),
    );
    await phone.page.route(SUBMIT, (route) => route.abort());
    const held = phone.page.waitForRequest(SUBMIT);
    // An order, since a payment would take ten minutes to end.
    await phone.open("trade/market/RTM-USD/buy");
    await phone.fill("Amount", "1");
    await phone.fill("Price", "9.00");
    await phone.tap("Review");
    await phone.tap("Buy 1 RTM");
    await phone.see("Not sent", "safe to do it again");
    const request = await held;
    const headers = { "Content-Type": "application/proto" };
    // A leader that is a block behind the verifier refuses it as too soon.
    const late = await eventually(async () => {
      await fetch(request.url(), { method: "POST", headers, body: new Uint8Array(request.postDataBuffer() ?? []) });
      return client.transaction({ key, sequence }).catch(() => undefined);
    });
    assert.equal(late.transaction?.operations[0]?.outcome, "expired");
    await phone.close();
  });

  test("a double tap, a lost answer, a reload and a second tab each pay once", async () => {
    const phone = await newPhone();
    const context = phone.page.context();
    const { account } = await phone.signUp();
    await review(phone, "0A", "1.00");
    await phone
      .control("Pay 1.00 USD")
      .evaluate((button: HTMLElement) => [button, button].forEach((one) => one.click()));
    await phone.reach("Posted");

    // The payment arrives, and from then on the phone hears nothing.
    let cut = false;
    await context.route("**/quayside.v1.*/*", async (route) => {
      if (route.request().url().endsWith("SequencerService/Submit")) {
        cut = true;
        await route.fetch();
      }
      await (cut ? route.abort() : route.continue());
    });
    await pay(phone, "0A", "2.00");
    await eventually(async () => (await debits(client, account, "transfer")).includes(200n));
    await phone.see("Do not send it again", "Not yet accepted");
    await phone.look("sending");
    await phone.page.reload();
    await phone.see("may have gone through");
    await context.unrouteAll({ behavior: "ignoreErrors" });
    await phone.reach("Posted");

    // This one never arrives, so its sender tries in another tab.
    await context.route(SUBMIT, (route) => route.abort());
    await pay(phone, "0A", "3.00");
    const second = await newTab(phone);
    await review(second, "0A", "3.00");
    await second.tap("Pay 3.00 USD");
    await second.see("You have sent this already");
    await second.look("twin");
    await phone.page.close();
    await context.unrouteAll({ behavior: "ignoreErrors" });
    await second.tap(/^Pay 3.00 USD to 0A/);
    await second.reach("Posted");
    assert.deepEqual(await debits(client, account, "transfer"), [100n, 200n, 300n]);

    await review(second, "0A", "3.00");
    await second.tap("Pay 3.00 USD");
    await second.page.getByLabel("Send it a second time").check();
    await second.tap("Pay 3.00 USD");
    await second.reach("Posted");
    assert.deepEqual(await debits(client, account, "transfer"), [100n, 200n, 300n, 300n]);
    await second.close();
  });
}
