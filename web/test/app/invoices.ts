/** An invoice is paid once, and reads as paid once it is, however its number is typed. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { placeOrder, transfer, withdraw } from "@tidewell/quayside";
import { signerOf, Spare } from "../../app/src/keys.js";
import { debits, pay, review, SUBMIT } from "./payments.js";
import type { App, Phone } from "./stage.js";
import { newAddress, reviewWithdrawal } from "./withdrawals.js";

async function request(phone: Phone, amount: string, invoice: string): Promise<void> {
  await phone.open("request");
  await phone.fill("Amount", amount);
  await phone.fill("Invoice number", invoice);
  await phone.tap("Create request");
  await phone.see("Your request", "Copy link");
}

export function invoiceJobs(app: App): void {
  const { client, newPhone } = app;

  test("an invoice whose number has served another payee is paid once", async () => {
    const [carrier, shipper] = await Promise.all([newPhone(), newPhone()]);
    const [{ number }, { account }] = await Promise.all([carrier.signUp(), shipper.signUp()]);
    await request(carrier, "600", "März-88");
    for (const [to, amount] of [
      ["0A", "20.00"],
      [number, "600.00"],
    ] as const) {
      await pay(shipper, to, amount, "März-88");
      await shipper.reach("Posted");
    }
    await carrier.see(/^Paid$/);
    await review(shipper, number, "600.00", "märz/088");
    await shipper.see("under a number that looks like this one");
    await shipper.tap("Pay 600.00 USD");
    await shipper.see("very similar invoice number");
    assert.deepEqual(await debits(client, account, "transfer"), [2000n, 60_000n]);
    await Promise.all([carrier.close(), shipper.close()]);
  });

  test("an invoice's request counts a retyped number, and a payment that came before it", async () => {
    const [carrier, shipper] = await Promise.all([newPhone(), newPhone()]);
    const [{ number }] = await Promise.all([carrier.signUp(), shipper.signUp()]);
    await pay(shipper, number, "30.00", "INV-1004");
    await carrier.see("+30.00 USD");
    await pay(shipper, number, "1.00", "INV-100-4");
    await carrier.see("+1.00 USD");
    await request(carrier, "100", "INV-1004");
    await carrier.see("Not paid in full", /^70.00 USD$/);
    await pay(shipper, number, "70.00", "INV 1004");
    await carrier.see(/^Paid$/);
    await Promise.all([carrier.close(), shipper.close()]);
  });

  test("the rest of an invoice is paid from its link, once", async () => {
    const [carrier, shipper] = await Promise.all([newPhone(), newPhone()]);
    const [{ number }, { account }] = await Promise.all([carrier.signUp(), shipper.signUp()]);
    await request(carrier, "100", "INV-15");
    const readLink = () => carrier.card("Request").locator("code").innerText();
    const first = await readLink();
    await pay(shipper, number, "50.00", "INV-15");
    await carrier.see("Not paid in full");
    const links = [first, await readLink()];
    const follow = async (link: string) => {
      await shipper.open();
      await shipper.card("Balance").waitFor();
      await shipper.page.goto(link);
      await shipper.tap("Review");
    };
    for (const link of links) {
      await follow(link);
      await shipper.see("You have paid 50.00 USD of this invoice", `Pay 50.00 USD to ${number}`);
    }
    await shipper.tap("Pay 50.00 USD");
    await carrier.see(/^Paid$/);
    await shipper.reach("Posted");
    for (const link of links) {
      await follow(link);
      await shipper.see("You have paid this invoice already");
    }
    await shipper.open();
    await review(shipper, number, "0.01", "INV-15");
    await shipper.page.getByLabel("This is a further part").check();
    await shipper.look("further-part");
    await shipper.tap("Review");
    await shipper.page.context().route(SUBMIT, (route) => route.abort());
    await shipper.tap("Pay 0.01 USD");
    await shipper.see("Do not send it again");
    const second = await app.newTab(shipper);
    await review(second, number, "0.02", "INV-15");
    await second.see("This invoice is being paid already");
    await shipper.page.context().unrouteAll({ behavior: "ignoreErrors" });
    await shipper.reach("Posted");
    await shipper.card("Details").getByText("INV-15", { exact: true }).waitFor();
    for (const [phone, page] of [
      [carrier, ""],
      [carrier, "request/INV-15"],
      [shipper, "statement"],
    ] as const) {
      await phone.open(page);
      await phone.see(/0\.01 USD/, /^INV-15$/);
      assert.doesNotMatch(await phone.page.locator("main").innerText(), /INV-15 @/);
    }
    assert.deepEqual(await debits(client, account, "transfer"), [5000n, 5000n, 1n]);
    await Promise.all([carrier.close(), shipper.close()]);
  });

  test("a paid invoice's link pays no more, whoever paid a part, and under whatever spelling", async () => {
    const [carrier, broker, shipper] = await Promise.all([newPhone(), newPhone(), newPhone()]);
    const [{ number }] = await Promise.all([carrier.signUp(), broker.signUp(), shipper.signUp()]);
    const readLink = () => carrier.card("Request").locator("code").innerText();
    const settle = async (link: string, amount: string, invoice: string) => {
      await pay(shipper, number, amount, invoice);
      await Promise.all([carrier.see(/^Paid$/), shipper.reach("Posted")]);
      await shipper.page.goto(link);
      await shipper.tap("Review");
      await shipper.see("You have paid this invoice already");
    };
    await request(carrier, "100", "INV-4");
    await pay(broker, number, "50.00", "INV-4");
    await carrier.see("Not paid in full");
    await settle(await readLink(), "50.00", "INV-4");

    await request(carrier, "90", "INV-5");
    const first = await readLink();
    await shipper.open();
    await shipper.card("Balance").waitFor();
    await pay(shipper, number, "30.00", "INV-5");
    await shipper.reach("Posted");
    await settle(first, "60.00", "INV 5");
    await Promise.all([carrier.close(), broker.close(), shipper.close()]);
  });

  test("what another key did is not repeated unasked, with an invoice or none, however many entries follow", async () => {
    const phone = await newPhone();
    const [{ spare }, to] = await Promise.all([phone.signUp(), newAddress()]);
    const other = await client.signer(signerOf(await Spare.parse(spare).key()));
    const usd = (text: string) => client.catalog.parseAmount(`${text} USD`);
    const [market, price] = [client.catalog.market("RTM-USD").id, client.catalog.parsePrice("RTM-USD", "1.00")];
    await other.execute([
      transfer(0, usd("6")),
      withdraw(to, usd("7")),
      placeOrder({ market, orderId: 1, side: "buy", price, lots: 3 }),
      ...Array.from({ length: 250 }, () => transfer(0, usd("0.01"))),
    ]);
    await phone.see("3.00 USD in open orders");
    await review(phone, "0A", "6.00", "INV-6");
    await phone.see("You paid this account the same amount");
    await reviewWithdrawal(phone, "Standard", "7.00", to);
    await phone.see("You withdrew the same amount");
    await phone.open("trade/market/RTM-USD/buy");
    await phone.fill("Amount", "3");
    await phone.fill("Price", "1.00");
    await phone.tap("Review");
    await phone.see("You placed the same order");
    await phone.tap("Buy 3 RTM");
    await phone.see("Nothing was sent now");
    await other.cancelEverything();
    await phone.close();
  });
}
