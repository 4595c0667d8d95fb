/** What goes wrong with a phone, and with the person who holds it. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { fromBinary, toBinary } from "@bufbuild/protobuf";
import { formatAddress, verifier } from "@tidewell/quayside";
import type { Route } from "playwright-core";
import { eventually } from "../../../sdk/typescript/test/devnet.js";
import { takeOver } from "./keys.js";
import { debits, pay, review, SUBMIT } from "./payments.js";
import type { App } from "./stage.js";
import { LEDGER_SUBMIT, ledgerBalance, newAddress, providerIsUp, reviewWithdrawal } from "./withdrawals.js";

const YEAR_MS = 365 * 86_400_000;

export function mishapJobs(app: App): void {
  const { client, newPhone } = app;
  const withShortHistory = (route: Route) =>
    route.fulfill({
      status: 400,
      headers: { "Quayside-Chain": client.chain.chainId, "Access-Control-Expose-Headers": "*" },
      json: { code: "out_of_range", message: "history starts later" },
    });

  test("a phone that is signed out keeps its receipts, and the money that only it can send on", async () => {
    const [old, next] = await Promise.all([newPhone(), newPhone()]);
    const [{ account, number }, to] = await Promise.all([old.signUp(), newAddress(), providerIsUp(app)]);
    await old.page.route(LEDGER_SUBMIT, (route) => route.abort());
    await reviewWithdrawal(old, "Fast", "400.00", to);
    const promised = client.catalog.parseAmount(await old.page.locator("dd b").innerText()).units;
    await old.tap("Withdraw 400.00 USD");
    await old.see("is being sent on");
    await old.open("spare"); // the first paper, which could find that money, is lost
    const spare = await old.keepSpare("Replace the spare key");
    await eventually(async () => (await client.account(account)).keys[0]?.revoked);

    await next.page.route(SUBMIT, (route) => route.abort());
    await takeOver(next, spare, number);
    await next.tap("Use this phone");
    await next.see("An old key can still spend your money.");
    await next.page.unrouteAll({ behavior: "ignoreErrors" });
    await old.see("This phone is signed out", "Withdraw 400.00 USD, fast");
    await old.look("signed-out");
    await next.close();
    await old.tap("Start again");
    await old.see("Create an account");
    await takeOver(old, spare, number);
    await old.tap("Use this phone");
    await old.tap(/^Withdraw 400.00 USD, fast/);
    await old.page.unrouteAll({ behavior: "ignoreErrors" });
    await old.see("Arrived.");
    assert.equal(await eventually(() => ledgerBalance(app, to)), promised);
    await old.close();
  });

  test("a repeat is questioned without its invoice number, under a wrong clock, and on a new phone", async () => {
    const [phone, next] = await Promise.all([newPhone(), newPhone()]);
    const { account, spare } = await phone.signUp();
    await pay(phone, "0A", "5.00", "INV-5");
    await phone.reach("Posted");
    await review(phone, "0A", "5.00");
    await phone.tap("Pay 5.00 USD");
    await phone.see("You have sent this already");
    await phone.tap("Back");

    await pay(phone, "0A", "6.00");
    await phone.reach("Posted");
    await phone.page.evaluate(`{ const { now } = Date; Date.now = () => now() + ${5 * YEAR_MS}; }`);
    await review(phone, "0A", "6.00", "INV-6");
    await phone.tap("Pay 6.00 USD");
    await phone.see("You have sent this already");
    await phone.tap("Back");
    await pay(phone, "0A", "5.00", "OTHER-77"); // two invoices are the chain's to tell apart
    await phone.reach("Posted");
    await phone.page.reload(); // which sets the clock right
    await phone.page.route("**/GetTransaction", withShortHistory);
    await review(phone, "0A", "7.00");
    const held = new Promise<Route>((hold) => void phone.page.route("**/NextSequence", hold, { times: 1 }));
    await phone.tap("Pay 7.00 USD");
    const nonce = await held;
    assert.equal(await phone.control("Back").count(), 0, "going back would not call it off");
    await nonce.continue();
    await phone.see("Unknown.");
    await phone.page.unrouteAll({ behavior: "ignoreErrors" });
    await phone.reach("Posted");
    const wrongYear = new Date(Date.now() + 5 * YEAR_MS).getFullYear();
    assert.ok(!(await phone.card("Details").innerText()).includes(` ${wrongYear},`), "the wrong date has stuck");
    await phone.close();

    await takeOver(next, spare);
    await next.tap("Use this phone");
    await next.card("Balance").waitFor();
    await review(next, "0A", "6.00");
    await next.see("You paid this account the same amount");
    await next.look("paid-elsewhere");
    assert.deepEqual(await debits(client, account, "transfer"), [500n, 600n, 500n, 700n]);
    await next.close();
  });

  test("a decimal comma, a sign-up code for an address, a hostile link and a full disk lose nothing", async () => {
    const phone = await newPhone({ locale: "nl-NL" });
    const { account } = await phone.signUp();
    await review(phone, "0A", "1,250");
    await phone.see("could mean");
    await review(phone, "0A", "1.234,50");
    await phone.page.evaluate(`{
      const { put } = IDBObjectStore.prototype;
      IDBObjectStore.prototype.put = function (...args) {
        if (window.freed) return put.apply(this, args);
        throw new DOMException("", "QuotaExceededError");
      };
    } 0`);
    await phone.tap("Pay 1,234.50 USD");
    await phone.see("This phone’s storage is full. Free some space, and try again. Nothing was sent now.");
    await phone.page.evaluate("window.freed = true");
    await phone.tap("Pay 1,234.50 USD");
    await phone.reach("Posted");
    assert.deepEqual(await debits(client, account, "transfer"), [123_450n]);

    const signUpCode = formatAddress((await client.account(account)).keys[0]?.publicKey ?? "");
    await reviewWithdrawal(phone, "Standard", "10", signUpCode);
    await phone.see("That is your sign-up code");

    await phone.open("pay/0A/5/lax/x");
    await phone.see("100 LAX available");
    await phone.open("pay/0A/5/USD%20refund/x");
    await phone.see("USD available");
    await phone.tap("Review");
    await phone.see("names no asset of this exchange");
    await phone.close();
  });

  test("a request never passes for unpaid, if it was paid before it was made or history is short", async () => {
    const [carrier, shipper] = await Promise.all([newPhone(), newPhone()]);
    const [{ number, account }] = await Promise.all([carrier.signUp(), shipper.signUp()]);
    await pay(shipper, number, "80.00", "INV-80");
    await carrier.see("+80.00 USD");
    await carrier.tap("Request");
    await carrier.fill("Amount", "80");
    await carrier.fill("Invoice number", "INV-80");
    await carrier.tap("Create request");
    await carrier.see("You were paid 80.00 USD under this invoice number");

    for (const invoice of ["OLD", "NEW"]) {
      if (invoice === "NEW") {
        // A request dates from the last block, which must be later than that of the old one's payment.
        await pay(shipper, number, "3.00");
        await carrier.open();
        await carrier.see("+3.00 USD");
      }
      await carrier.open("request");
      await carrier.fill("Amount", "9");
      await carrier.fill("Invoice number", invoice);
      await carrier.tap("Create request");
      await carrier.see("Your request", "Copy link");
      await pay(shipper, number, "9.00", invoice);
      await carrier.see("Received 9.00 USD");
    }
    const historyMs = await eventually(async () => {
      const { lines } = await client.statement(account);
      return lines.find(({ reference }) => reference === "OLD")?.timeMs;
    });
    await carrier.page.route("**/GetStatement", async (route) => {
      const asked = fromBinary(verifier.GetStatementRequestSchema, route.request().postDataBuffer() ?? Buffer.of());
      const kept = asked.latest || asked.from !== undefined || asked.fromTimeMs >= historyMs;
      await (kept ? route.continue() : withShortHistory(route));
    });
    await carrier.open("request");
    await carrier.control(/NEW Paid$/).waitFor();
    await carrier.control(/OLD Too old to check$/).waitFor();

    await carrier.fill("Amount", "18");
    await carrier.fill("Invoice number", "HALF");
    await carrier.tap("Create request");
    await carrier.see("Your request", "Copy link");
    await pay(shipper, number, "9.00", "HALF");
    await carrier.see("Received 9.00 USD");
    // Now each first page is kept, and a gap follows it.
    await carrier.page.route("**/GetStatement", async (route) => {
      const asked = fromBinary(verifier.GetStatementRequestSchema, route.request().postDataBuffer() ?? Buffer.of());
      if (asked.from !== undefined) {
        return withShortHistory(route);
      } else if (asked.latest) {
        return route.continue();
      }
      const response = await route.fetch();
      if (!response.ok()) {
        return route.fulfill({ response });
      }
      const page = fromBinary(verifier.GetStatementResponseSchema, await response.body());
      const body = Buffer.from(toBinary(verifier.GetStatementResponseSchema, { ...page, more: true }));
      await route.fulfill({
        headers: { ...response.headers(), "content-length": String(body.length), "content-encoding": "identity" },
        body,
      });
    });
    await carrier.open("request");
    await carrier.control(/OLD Paid$/).waitFor();
    await carrier.control(/HALF Too old to check$/).waitFor();
    await Promise.all([carrier.close(), shipper.close()]);
  });
}
