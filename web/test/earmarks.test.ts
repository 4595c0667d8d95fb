/** Payment on delivery, on three phones and in the explorer. */
import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { test } from "node:test";
import { earmark, Reader, releaseEarmark } from "@tidewell/quayside";
import { eventually } from "../../sdk/typescript/test/devnet.js";
import { signerOf, Spare } from "../app/src/keys.js";
import { debits, review, SUBMIT } from "./app/payments.js";
import { openApp, type Phone } from "./app/stage.js";

const { devnet, client, newPhone } = await openApp("100ms", ["--ledger", "1"]);
const [shipper, carrier, arbiter] = await Promise.all([newPhone(), newPhone(), newPhone()]);
const [payer, payee, third] = await Promise.all([shipper.signUp(), carrier.signUp(), arbiter.signUp()]);
const usd = (text: string) => client.catalog.parseAmount(`${text} USD`);
const programOf = async ({ spare }: typeof payer) => client.signer(signerOf(await Spare.parse(spare).key()));

/** Waits until so much remains at every verifier, since a phone may ask any. */
async function remains(reference: string, amount: string) {
  for (const address of devnet.addresses.verifiers) {
    const reader = await Reader.connect({ verifiers: [address] });
    const read = () => reader.earmark(payer.account, reference).catch(() => undefined);
    await eventually(async () => (await read())?.earmark?.remaining === usd(amount).units);
    reader.close();
  }
  return (await client.earmark(payer.account, reference)).earmark ?? assert.fail();
}

async function request(amount: string, invoice: string): Promise<void> {
  await carrier.open("request");
  await carrier.fill("Amount", amount);
  await carrier.fill("Invoice number", invoice);
  await carrier.tap("Create request");
  await carrier.see("Copy link");
}

async function setAside(amount: string, invoice: string, judge = ""): Promise<void> {
  await shipper.open(`pay/${payee.number}/${amount}/USD/${invoice}`);
  await shipper.tap("On delivery");
  await shipper.fill("Arbiter", judge);
  await shipper.look("earmark-form");
  await shipper.tap("Review");
  await shipper.see("you cannot spend it or take it back");
  await shipper.look("earmark-confirm");
  await shipper.tap(`Set ${amount} USD aside`);
  await shipper.reach("Posted");
}

async function reviewPart(phone: Phone, invoice: string, amount: string): Promise<void> {
  await phone.open(`earmark/${payer.account}/${invoice}`);
  await phone.tap("A part");
  await phone.fill("Amount", amount);
}

test("a carrier sees its load funded, and the shipper releases each part once", async () => {
  await request("900", "März-7");
  const terms = { reference: "März-7", lastBlock: await client.blockIn(86_400_000) };
  await (await programOf(third)).execute(earmark(payee.account, usd("0.01"), terms));
  await carrier.see(`${third.number} has set 0.01 USD aside`, "Not paid yet");
  await setAside("900.00", "März-7");
  await carrier.see("Funded, not paid", `${payer.number} has set 900.00 USD aside`, "simply wait", /^in (29|30) days/);
  await carrier.look("earmark-funded");
  await shipper.open();
  await shipper.see("and 900.00 USD set aside", `900.00 USD by you for ${payee.number}`);
  await shipper.look("earmark-home");
  await arbiter.open(`earmark/${payer.account}/März-7`);
  await arbiter.see("This is not for your account");

  await review(shipper, payee.number, "900.00", "März-7");
  await shipper.see("You have set money aside for this invoice");
  await shipper.look("earmark-instead");
  await shipper.tap("Release it instead");
  await shipper.tap("A part");
  await shipper.fill("Amount", "900.01");
  await shipper.tap("Review release");
  await shipper.see("Only 900.00 USD is set aside");
  await shipper.fill("Amount", "300");
  await shipper.tap("Review release");
  await shipper.page.route(SUBMIT, (route) => void route.fetch().catch(() => undefined)); // its answers are lost
  await shipper.control("Release 300.00 USD").dblclick();
  const seen = await remains("März-7", "600");
  await shipper.page.reload();
  await shipper.reach("Posted");
  await shipper.page.unrouteAll({ behavior: "ignoreErrors" });
  await reviewPart(shipper, "März-7", "300");
  await shipper.tap("Review release");
  await shipper.tap("Release 300.00 USD");
  await shipper.see("You have sent this already");
  await shipper.tap("Back");

  // Another key releases as much while this phone's review is open.
  await reviewPart(shipper, "März-7", "50");
  await shipper.tap("Review release");
  await (await programOf(payer)).execute(releaseEarmark(seen, usd("50")));
  await remains("März-7", "550");
  await carrier.see(`${payer.number} has set 550.00 USD aside`, "Funded, not paid");
  await shipper.tap("Release 50.00 USD");
  await shipper.see("You released the same amount");
  await shipper.page.getByRole("checkbox", { name: "Do it once more" }).check();
  await shipper.tap("Release 50.00 USD");
  await shipper.see("released or returned meanwhile");
  await shipper.tap("See how it stands");
  await shipper.tap("Review release");
  await shipper.tap("Release 550.00 USD");
  await carrier.see(/^Paid$/);
  assert.deepEqual(await debits(client, payer.account, "transfer"), [30_000n, 5000n, 55_000n]);
});

test("an invoice whose earmark was returned is not paid, and an arbiter splits the next", async () => {
  await setAside("70.00", "INV-8");
  await carrier.open();
  await carrier.tap(/^70.00 USD by .* INV-8/);
  await carrier.see("This is not yours until it is released");
  await carrier.look("earmark-payee");
  await carrier.tap("Return it to the payer");
  await carrier.tap("Return 70.00 USD");
  await carrier.reach("Posted");
  await request("70", "INV-8");
  await carrier.see("Not paid yet");
  await shipper.tap("See how it stands");
  await shipper.see(/^Returned$/);

  await setAside("70.00", "INV-8", third.number);
  await reviewPart(arbiter, `INV-8 @${payee.account}%2F2`, "40");
  await arbiter.page.getByRole("checkbox", { name: "Return the rest" }).check();
  await arbiter.look("earmark-arbiter");
  await arbiter.tap("Review release");
  await arbiter.see(`and return 30.00 USD to ${payer.number}`);
  await arbiter.tap("Release 40.00 USD");
  await shipper.tap("See how it stands");
  await shipper.see("Partly returned");
  await review(shipper, payee.number, "70.00", "INV-8");
  await shipper.see("You have paid a part of this invoice already: 40.00 USD");
  await carrier.see("Not paid in full");
  await remains(`INV-8 @${payee.account}/2`, "0");
});

test("statements and the explorer tell an earmark's steps, and count only releases as money", async () => {
  await carrier.open("statement");
  await carrier.see(
    `70.00 USD set aside by ${payer.number} for you`,
    `30.00 USD returned to ${payer.number}`,
    "+40.00 USD",
  );
  assert.doesNotMatch(await carrier.card("Latest activity").innerText(), /\+(0|30|70).00 USD/);
  await carrier.look("earmark-activity");
  const [download] = await Promise.all([carrier.page.waitForEvent("download"), carrier.tap("Download CSV")]);
  const month = await carrier.page.getByRole("combobox", { name: "Month" }).inputValue();
  const told = await devnet.quayside("statement", "--account", String(payee.account), "--since", month);
  const atAnyBlock = (csv: string) => csv.replace(/^,\d+(?=,,,closing)/gm, ",N");
  assert.equal(atAnyBlock(await readFile(await download.path(), "utf8")), atAnyBlock(told));

  const explorer = await newPhone({}, `http://${devnet.addresses.verifiers[0] ?? ""}`);
  await explorer.open(`account/${payee.account}`);
  await explorer.card("Earmarks").getByText(`INV-8 @${payee.account}/2`).waitFor();
  await explorer.see("70.00 USD set aside", "30.00 USD returned", "+40.00 USD");
  assert.doesNotMatch(await explorer.card("Statement").innerText(), /[+−](0|30|70).00 USD/);
  await explorer.look("earmark-explorer");
  await explorer.card("Statement").getByRole("link", { name: /^#/ }).first().click();
  await explorer.see("release 40.00 USD of earmark", "return 30.00 USD of earmark");
});

test("a release is not counted beside an older reading of its earmark", async () => {
  await request("80", "INV-9");
  await setAside("40.00", "INV-9");
  const seen = await remains("INV-9", "40");
  await carrier.see(`${payer.number} has set 40.00 USD aside`, "Not paid yet");
  await carrier.page.route("**/ListEarmarks", () => undefined); // no later reading comes
  await (await programOf(payer)).execute(releaseEarmark(seen, usd("40")));
  const status = carrier.page.getByRole("status").filter({ hasText: /^(Funded, not paid|Not paid in full)$/ });
  assert.equal(await status.innerText(), "Not paid in full");
  await carrier.page.unrouteAll({ behavior: "ignoreErrors" });
});
