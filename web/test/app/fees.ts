/** Fees that are not those of the page's first moment, or that only a crowded exchange asks. */
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { type DescMessage, fromBinary, type MessageShape, toBinary } from "@bufbuild/protobuf";
import { verifier } from "@tidewell/quayside";
import type { APIResponse, Route } from "playwright-core";
import { eventually } from "../../../sdk/typescript/test/devnet.js";
import { review } from "./payments.js";
import type { App, Phone } from "./stage.js";
import { LEDGER_SUBMIT, ledgerBalance, newAddress, providerIsUp, reviewWithdrawal } from "./withdrawals.js";

/** Passes a node's response on, with another body. */
export const answer = (route: Route, response: APIResponse, body: Uint8Array) =>
  route.fulfill({
    headers: { ...response.headers(), "content-length": String(body.length), "content-encoding": "identity" },
    body: Buffer.from(body),
  });

/** Changes some fields in each of the verifiers' answers to a method. */
export async function amend<D extends DescMessage>(
  { page }: Phone,
  method: string,
  schema: D,
  fields: Partial<MessageShape<D>>,
) {
  await page.route(`**/${method}`, async (route) => {
    const response = await route.fetch();
    if (!response.ok()) {
      return route.fulfill({ response });
    }
    await answer(route, response, toBinary(schema, { ...fromBinary(schema, await response.body()), ...fields }));
  });
}

/** Has the nodes seem to state other terms. */
export const pretend = (phone: Phone, terms: Partial<verifier.GetChainResponse>) =>
  amend(phone, "GetChain", verifier.GetChainResponseSchema, terms);

export function withdrawalTermsJob({ newPhone }: App): void {
  test("a withdrawal's review and receipt have the date under a long window, and it says that a fee is waived only once", async () => {
    const phone = await newPhone();
    const day = 864_000n;
    await pretend(phone, { windowBlocks: 7n * day, periodBlocks: day, withdrawalFee: 10n ** 9n });
    await phone.signUp();
    const all = await phone.card("Balance").locator("strong").innerText();
    await reviewWithdrawal(phone, "Standard", all.replace(" USD", ""), await newAddress());
    await phone.see(/In 7 days 2\d h \(\d+ \w+ 20\d\d, .*\) at the soonest/, "After that it fails without the fee");
    await amend(phone, "GetTransaction", verifier.GetTransactionResponseSchema, { blocksToFinal: 7n * day });
    await phone.page.unroute("**/GetChain");
    await phone.tap("Back");
    await reviewWithdrawal(phone, "Standard", "5.00", await newAddress());
    await phone.tap("Withdraw 5.00 USD");
    await phone.see("Receipt");
    await phone.see(/another 7 days \(\d+ \w+ 20\d\d, /);
    await phone.page.unrouteAll({ behavior: "ignoreErrors" });
    await phone.close();
  });
}

export function risingFeeJob(app: App): void {
  const { client, newPhone } = app;
  const usd = (units: bigint) => client.catalog.formatAmount(0, units);

  test("a fast withdrawal shows a fee that has risen since the page opened, and arrives if one rises on its way", async () => {
    const phone = await newPhone();
    const { ledgerFee, withdrawalFee } = client.chain;
    // A decree takes two windows. So the nodes seem to have asked less, until the routes go.
    const earlier = { ledgerFee: ledgerFee - 1n, withdrawalFee: 0n };
    await pretend(phone, earlier);
    await phone.page.route("**/GetCursors", async (route) => {
      const cursors = (await (await route.fetch()).json()) as object;
      await route.fulfill({ json: { ...cursors, ledgerFee: String(earlier.ledgerFee) } });
    });
    const [to] = await Promise.all([newAddress(), phone.signUp(), providerIsUp(app)]);
    earlier.withdrawalFee = withdrawalFee;
    await reviewWithdrawal(phone, "Fast", "400.00", to);
    await phone.see(`${usd(withdrawalFee)}, from your balance`);
    const promised = client.catalog.parseAmount(await phone.page.locator("dd b").innerText()).units;
    await Promise.all([phone.page.waitForResponse(LEDGER_SUBMIT), phone.tap("Withdraw 400.00 USD")]);
    await phone.page.unrouteAll({ behavior: "ignoreErrors" });
    await phone.see("Arrived.", `${usd(promised - 1n)} has been paid`);
    assert.equal(await eventually(() => ledgerBalance(app, to)), promised - 1n);
    await phone.close();
  });
}

/** It lists an asset with the admin's key, so it does not run beside the trading jobs. */
export function crowdFeeJob(t: TestContext, { client, devnet, newPhone }: App): Promise<void> {
  return t.test("a payment in a listed asset shows the crowd fee, and others have none", async () => {
    const phone = await newPhone();
    const admin = ["--key", devnet.faucet];
    async function issue(): Promise<void> {
      const issuer = (await devnet.quayside("key", "show", devnet.faucet)).trim();
      await devnet.quayside("asset", "add", "MAR27", "--issuer", issuer, ...admin);
      await devnet.quayside("asset", "issue", "5", "MAR27", ...admin);
    }
    const [{ number }] = await Promise.all([phone.signUp(), issue()]);
    await devnet.quayside("deposit", "5", "MAR27", "--account", number, ...admin);
    await phone.see("5 MAR27");
    await phone.open("pay/0A/5/MAR27");
    await phone.tap("Review");
    await phone.see(
      `up to ${client.catalog.formatAmount(0, client.chain.crowdFee)}`,
      "only if the exchange is crowded and the payee has no MAR27",
    );
    await phone.look("pay-listed");
    await phone.open();
    await phone.card("Balance").waitFor();
    await review(phone, "0A", "5.00");
    await phone.see(/^None$/);
    await phone.close();
  });
}
