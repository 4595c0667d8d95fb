import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, test } from "node:test";
import * as q from "../src/index.js";
import { createKeyFile, openNetwork } from "../src/node.js";
import { table } from "./cases.js";
import { Devnet, eventually } from "./devnet.js";

const devnet = await Devnet.start("100ms", 0, ["--draft", "--ledger", "1"]);
const client = await openNetwork(devnet.network);
after(async () => {
  client.close();
  await devnet.close();
});

for (const { name, operations, times, approver, steps, code, refused } of table.plans) {
  test(`a plan: ${name}`, () => {
    const publicKey = "8a88e3dd7409f195fd52db2d3cba5d72ca6709bf1d94121bf3748801b40f6f5c";
    const kinds: Record<string, (n: number) => q.Operation> = {
      p: (n) => q.transfer(n, { asset: 0, units: 100n }, { reference: `INV-${n}` }),
      k: () => q.addPayingKey(publicKey, { asset: 1, units: 500n }, { fees: 2 }),
      g: () => q.guard(publicKey),
      u: q.unguard,
    };
    const ids = { chainId: "01".padEnd(40, "0"), signingId: "02".padEnd(40, "0"), account: 3n, sender: 4n, publicKey };
    const terms = { ...ids, lastBlock: 900n, firstStep: 2n ** 60n, referenceFee: 5n };
    const make = () =>
      new q.Plan(
        { ...terms, ...(approver && { approver: BigInt(approver) }) },
        Array.from(operations.repeat(times)).flatMap((kind, n) => kinds[kind]?.(n) ?? []),
      );
    if (refused) {
      assert.throws(make, { name: "InputError", message: new RegExp(refused) });
    } else {
      assert.deepEqual([make().steps.length, make().code], [steps, code]);
    }
  });
}

test("a program guards its account, has its plans approved, and gives a clerk a limit", async () => {
  const key = (name: string) => createKeyFile(join(devnet.folder, `${name}.key`));
  const [a, b, c, d] = [await key("ann"), await key("bob"), await key("cy"), await key("clerk")];
  const cents = (units: bigint) => ({ asset: 0, units });
  await devnet.deposit("ann.key", "100 USD");
  const ann = await eventually(() => client.signer(a).catch(() => undefined));
  const { account } = ann;
  await ann.execute(q.addKey(b.publicKey, { tradeOnly: false }));
  const bob = await client.signer(b, { account });

  const first = await ann.propose([q.guard(c.publicKey), q.addPayingKey(d.publicKey, cents(50n))], {
    approver: bob.key,
  });
  await assert.rejects(ann.submit(first), /needs the approval of a second key/);
  await assert.rejects(ann.approve(first), /cannot approve/);
  await bob.approve(first);
  await assert.rejects(bob.submit(first), /only the key that has proposed/);
  assert.equal((await ann.submit(first)).length, 2);
  assert.deepEqual(await ann.submit(first), []);
  await assert.rejects(ann.execute(q.transfer(0, cents(1n))), { outcome: "not_approved" });

  const clerk = await client.signer(d, { account });
  await clerk.execute(q.transfer(0, cents(30n)));
  await assert.rejects(clerk.execute(q.transfer(0, cents(21n))), { outcome: "over_limit" });
  assert.equal((await client.key(clerk.key)).allowance?.spent, 30n);

  const rows = Array.from({ length: 200 }, (_, n) => q.transfer(0, cents(1n), { reference: `INV-${n}` }));
  const march = await ann.propose(rows);
  await writeFile(join(devnet.folder, "march.plan"), await march.file(a));
  await devnet.quayside("approve", "--key", "cy.key", "march.plan", "--code", march.code);
  const cy = await client.signer(c, { account });
  await ann.execute(march.step(0, cy.key));
  const rest = await ann.submit(new q.Plan(march.terms, rows));
  assert.deepEqual(
    rest.flatMap(({ operations }) => operations.slice(1).map(({ outcome }) => outcome)),
    Array(137).fill("ok"),
  );
  const last = (await client.statement(account, { latest: true, limit: 1 })).lines.at(-1);
  assert.deepEqual([last?.reference, last?.signer, last?.approver], ["INV-199", ann.key, cy.key]);
  await assert.rejects(ann.submit(first), /has since sent a later plan/);
});
