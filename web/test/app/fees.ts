/** Fees that are not those of the page's first moment, or that only a crowded exchange asks. */
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { fromBinary, toBinary } from "@bufbuild/protobuf";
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

/** Has the nodes seem to state other terms. */
export async function pretend({ page }: Phone, terms: Partial<verifier.GetChainResponse>): Promise<void> {
  await page.route("**/GetChain", async (route) => {
    const response = await route.fetch();
    if (!response.ok()) {
      return route.fulfill({ response });
    }
    const chain = fromBinary(verifier.GetChainResponseSchema, await response.body());
    await answer(route, response, toBinary(verifier.GetChainResponseSchema, { ...chain, ...terms }));
  });
}

export function withdrawalTermsJob({ newPhone }: App): void {
  test("a withdrawal's review has the date under a long window, and says that a fee is waived only once", async () => {
    const phone = await newPhone();
    const day = 864_000n;
    await pretend(phone, { windowBlocks: 7n * day, periodBlocks: day, withdrawalFee: 10n ** 9n });
    await phone.signUp();
    const all = await phone.card("Balance").locator("strong").innerText();
    await reviewWithdrawal(phone, "Standard", all.replace(" USD", ""), await newAddress());
    await phone.see(/In 7 days 2\d h \(\d+ \w+ 20\d\d, .*\) at the soonest/, "After that it fails without the fee");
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
