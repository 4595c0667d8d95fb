import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, test } from "node:test";
import * as q from "../src/index.js";
import { createKeyFile, openNetwork } from "../src/node.js";
import { table } from "./cases.js";
import { Devnet, eventually } from "./devnet.js";

const devnet = await Devnet.start("100ms", 0, ["--ledger", "1"]);
const client = await openNetwork(devnet.network);
after(async () => {
  client.close();
  await devnet.close();
});

for (const { name, operations, times, approver, steps, code, refused } of table.plans) {
  test(`a plan: ${name}`, () => {
    const publicKey = "8a88e3dd7409f195fd52db2d3cba5d72ca6709bf1d94121bf3748801b40f6f5c";
    const seen = (n: number) => ({ payer: 3n, reference: `INV-${n}`, asset: 0, remaining: 100n });
    const kinds: Record<string, (n: number) => q.Operation> = {
      p: (n) => q.transfer(n, { asset: 0, units: 100n }, { reference: `INV-${n}` }),
      k: () => q.addPayingKey(publicKey, { asset: 1, units: 500n }, { fees: 2 }),
      g: () => q.guard(publicKey),
      u: q.unguard,
      e: (n) => q.earmark(n, { asset: 0, units: 100n }, { reference: `INV-${n}`, lastBlock: 800 }),
      r: (n) => q.releaseEarmark(seen(n), { asset: 0, units: 40n }),
      b: (n) => q.returnEarmark(seen(n)),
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

test("a guarded shipper earmarks an invoice, which is released once and split by its arbiter", async () => {
  const key = (name: string) => createKeyFile(join(devnet.folder, `${name}.key`));
  const [a, b, c] = [await key("shipper"), await key("second"), await key("third")];
  const cents = (units: bigint) => ({ asset: 0, units });
  await devnet.deposit("shipper.key", "100 USD");
  const shipper = await eventually(() => client.signer(a).catch(() => undefined));
  const [p, r] = [await key("carrier"), await key("arbiter")];
  await shipper.execute([
    q.openAccount(p.publicKey),
    q.openAccount(r.publicKey),
    q.addKey(b.publicKey, { tradeOnly: false }),
  ]);
  const [carrier, arbiter] = [await client.signer(p), await client.signer(r)];
  const second = await client.signer(b, { account: shipper.account });
  const together = async (...operations: q.Operation[]) => {
    const plan = await shipper.propose(operations, { approver: second.key });
    await second.approve(plan);
    return (await shipper.submit(plan)).flatMap((step) => step.operations.slice(1).map(({ outcome }) => outcome));
  };
  const terms = { reference: "März-7", lastBlock: await client.blockIn(3_600_000), arbiter: arbiter.account };
  const load = q.earmark(carrier.account, cents(900n), terms);
  const retyped = q.earmark(carrier.account, cents(900n), { ...terms, reference: "marz 007" });
  const paid = q.transfer(carrier.account, cents(900n), { reference: "März-7" });
  assert.deepEqual(await together(q.guard(c.publicKey), load, retyped, paid), [
    "ok",
    "ok",
    "similar_reference",
    "earmarked",
  ]);

  const read = async () => (await client.earmark(shipper.account, "März-7")).earmark ?? assert.fail();
  const seen = await read();
  assert.deepEqual((await client.earmarks(carrier.account, { role: "payee", open: true })).earmarks, [seen]);
  assert.deepEqual((await client.earmarks(carrier.account, { role: "payer" })).earmarks, []);
  assert.throws(() => q.releaseEarmark(seen, cents(901n)), /only 900 units/);
  assert.throws(() => q.releaseEarmark(seen, { asset: 1, units: 1n }), /is in asset 0/);
  const part = q.releaseEarmark(seen, cents(100n));
  await assert.rejects(shipper.execute(part), { outcome: "not_approved" });
  assert.deepEqual(await together(part, part), ["ok", "earmark_changed"]);
  await assert.rejects(carrier.execute(q.returnEarmark(seen)), /may have been done already/);
  await arbiter.execute(q.splitEarmark(await read(), cents(500n)));
  const [used] = (await client.references(shipper.account, ["März-7"])).used;
  assert.deepEqual([used?.amount, used?.earmark?.returned, used?.earmark?.status], [600n, 300n, "returned"]);
  assert.equal((await client.account(carrier.account)).balances[0]?.available, 600n);
});
