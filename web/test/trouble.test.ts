/** The explorer on a chain that is held up, and then on one that nobody defends. */
import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { withdraw } from "@tidewell/quayside";
import { createKeyFile, readKeyFile } from "@tidewell/quayside/node";
import type { Request } from "playwright-core";
import { eventually } from "../../sdk/typescript/test/devnet.js";
import { openStage } from "./stage.js";

const { devnet, client, page, open, card, see, look } = await openStage("100ms");

/** Waits until the page asks for nothing but the status in its header. */
async function fallsQuiet(): Promise<void> {
  let statuses = 0;
  const count = (request: Request) => (statuses = request.url().endsWith("/GetVerifierStatus") ? statuses + 1 : 0);
  page.on("request", count);
  await eventually(() => statuses >= 5);
  page.off("request", count);
}

test("in overtime a withdrawal says which dispute it waits for", async () => {
  const file = join(devnet.folder, "leaver.key");
  const key = await createKeyFile(file);
  await devnet.deposit(file, "100 USD");
  // The last wave aims at the window's last block, and may miss it. Those before it also stall past the window.
  const attack = devnet.quayside("liar", "halt", "--count", "10", "--style", "stall", "--arrival", "waves");
  const signer = await eventually(() => client.signer(key).catch(() => undefined));
  await signer.execute(withdraw(key.publicKey, { asset: 0, units: 1234 }));
  const { batch } = await eventually(async () => (await client.status()).overtime);

  await open("withdrawal/0");
  await see(/The first is in about \d/);
  await page.getByRole("link", { name: `See batch ${batch}` }).click();
  await see("In overtime for", /The rules end it by block [\d,]+, in \d/);
  assert.match(await card("Rounds").innerText(), /counts in the next too[^]*Tables\s+Duels in play/);
  await look("overtime-batch");
  await open("");
  await see("Withdrawals are waiting");
  await look("overtime-overview");
  await attack;
  await open("withdrawal/0");
  await see(/The ledger has paid it, on \d/);
  const height = Number(/in block ([\d,]+)/.exec(await card("Record").innerText())?.[1]?.replaceAll(",", ""));
  const { blocks } = await client.blocks({ from: height - 1, limit: 2 });
  assert.deepEqual(
    blocks.map(({ withdrawalsPaid }) => withdrawalsPaid),
    [0n, 1n],
  );
  await card("Record").getByRole("link", { name: "batch" }).waitFor();
  await look("paid-withdrawal");
  await card("Record").getByRole("link", { name: "#" }).click();
  await see("withdraw 12.34 USD");
});

test("a stake that threw its duel is told as fined", async () => {
  await devnet.quayside("liar", "halt", "--count", "6", "--style", "throw,stall");
  const batch = (await client.batches({ disputed: true })).batches.at(-1)?.number ?? 0n;
  const fined = (await client.dispute(batch)).rivals.find(({ fine }) => fine > 0n);
  assert.ok(fined);
  await open(`batch/${batch}/${fined.stake}`);
  await see(`Stake ${fined.stake} ran out of time, and is fined ${client.catalog.formatAmount(0, fined.fine)}.`);
});

test("with no challenger a withdrawal has no date, and says what it waits for", async (t) => {
  const key = await readKeyFile(join(devnet.folder, "leaver.key"));
  const signer = await client.signer(key);
  t.after(() => signer.close());
  await devnet.kill("challenger", 0);
  const { batch, operations } = await signer.execute(withdraw(key.publicKey, { asset: 0, units: 100 }));
  const waits = /It has no date: it waits for somebody to back the valid root of batch \d+/;
  await open(`withdrawal/${operations[0]?.withdrawal?.number ?? 0}`);
  await see(waits);
  await look("unbacked-withdrawal");
  await open(`batch/${batch}`);
  await see("It waits for somebody to back its valid root");
  await open("batches");
  await see("no date until its valid root is backed");
  await open("");
  await see("waits for somebody to back its valid root");
});

test("a false root that becomes final is an alarm on every page", async () => {
  const lie = assert.rejects(devnet.quayside("liar", "invented-withdrawal"), /got away with it/);
  await open("withdrawal/1");
  await see("If nobody does, a false root will be final");
  assert.doesNotMatch(await card("Record").innerText(), /at the soonest/);
  await Promise.all(devnet.addresses.verifiers.map((_, index) => devnet.kill("verifier", index)));
  await lie;
  devnet.background("verifier", "--home", join(devnet.network, "verifier0")); // it will never be ready
  await eventually(async () => (await client.status()).diverged);

  await open("");
  await page.getByRole("alert").getByText("A false root is final").waitFor();
  await see("Blocks of safety left", "It cannot be checked");
  await page.locator(".health.unsafe").waitFor();
  await look("unsafe-overview");
  await page.getByRole("alert").getByRole("link").click();
  await see("A false root is final for this batch", "1 is final, and 0 thrown out");
  await look("unsafe-batch");
  await page.getByRole("link", { name: "transaction in" }).click();
  await card("In the posted order").getByRole("link", { name: "#" }).first().click();
  await see(/A false root is final for batch \d+, so this cannot be/);
  await fallsQuiet();

  await open("withdrawal/0");
  await see("It cannot be checked", "stays paid");
  await fallsQuiet();
  await look("unsafe-withdrawal");
  devnet.background("deposit", "--key", join(devnet.folder, "leaver.key"), "--from", devnet.faucet, "1 USD");
  await open("batches");
  await see("no date: it follows a false root");
  await look("unsafe-batches");
});
