import { join } from "node:path";
import { test } from "node:test";
import { addKey, addPayingKey, guard, transfer } from "@tidewell/quayside";
import { createKeyFile } from "@tidewell/quayside/node";
import { eventually } from "../../sdk/typescript/test/devnet.js";
import { openStage } from "./stage.js";

const small = ["--ledger", "1"];
const { devnet, client, open, see, look } = await openStage("250ms", small);

test("a guarded account shows its owners, what its clerk has spent, and who approved each payment", async () => {
  const key = (name: string) => createKeyFile(join(devnet.folder, `${name}.key`));
  const [a, b, c, d] = [await key("ann"), await key("bob"), await key("cy"), await key("clerk")];
  const amount = (text: string) => client.catalog.parseAmount(text);
  await devnet.deposit("ann.key", "100 USD");
  const ann = await eventually(() => client.signer(a).catch(() => undefined));
  const { account } = ann;
  await ann.execute(addKey(b.publicKey, { tradeOnly: false }));
  const bob = await client.signer(b, { account });
  const plan = await ann.propose([guard(c.publicKey), addPayingKey(d.publicKey, amount("50 USD"))], {
    approver: bob.key,
  });
  const approval = await bob.approve(plan);
  const steps = await ann.submit(plan);
  await (await client.signer(d, { account })).execute(transfer(0, amount("12.50 USD")));

  await open(`account/${account}`);
  await see("owner, with a second", "12.50 of 50.00 USD today", `key ${ann.key}, approved by ${bob.key}`);
  await look("guarded");
  for (const [tx, text] of [
    [approval, `approve a plan of key ${ann.key}`],
    [steps[0], "as the third owner"],
    [steps[1], "pay up to 50.00 USD a day"],
  ] as const) {
    await open(`tx/${tx?.number ?? 0}`);
    await see(text);
  }
});
