import assert from "node:assert/strict";
import { createPublicKey, generateKeyPairSync, verify } from "node:crypto";
import { chmod, mkdtemp, readFile, rm, stat, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { inspect } from "node:util";
import {
  aliasesOf,
  cancelAll,
  formatAddress,
  parseChecksummed,
  transferUnlessSimilar,
  generatePem,
  importKey,
  InputError,
  type Operation,
  signTransaction,
} from "../src/index.js";
import { createKeyFile, readKeyFile } from "../src/node.js";
import { vectorPem, vectors, vectorSecret } from "./vectors.js";

const key = await importKey(vectorPem);

test("every vector is reproduced", async () => {
  assert.equal(key.publicKey, vectors.publicKey);
  assert.ok(vectors.transactions.length >= 10);
  for (const vector of [
    ...vectors.transactions,
    ...vectors.edition1,
    ...vectors.edition2,
    ...vectors.edition3,
    ...vectors.edition4,
    ...vectors.earmarks,
  ]) {
    const { domain, sequence, lastBlock, ops: operations } = vector;
    const tx = { chainId: vectors.chain, domain, key: vector.key, sequence, lastBlock, operations };
    const { id, bytes } = await signTransaction(key, tx);
    assert.deepEqual([id, Buffer.from(bytes).toString("hex")], [vector.id, vector.transaction], vector.name);
  }
});

test("aliases are made as the Go client makes them", () => {
  for (const { reference, aliases } of vectors.aliases) {
    assert.deepEqual(aliasesOf(reference), aliases, reference);
  }
  const payment = transferUnlessSimilar(300, { asset: 0, units: 1250n }, { reference: "Inv 2027/07", after: 300n });
  assert.deepEqual({ ...payment, account: 300n }, vectors.edition2.at(-1)?.ops[0]);
});

test("an address that a person typed needs its checksum", () => {
  assert.equal(parseChecksummed(formatAddress(key.publicKey)), key.publicKey);
  assert.throws(() => parseChecksummed(key.publicKey), /has no checksum/);
});

test("an operation that could be misread is refused with the cause", async () => {
  const pay = { kind: "transfer", account: 1, asset: 0, amount: 1 };
  const order = { kind: "place_order", market: 0, orderId: 1, side: "buy", price: 1, lots: 1 };
  const cases: [unknown[], RegExp][] = [
    [[], /1 to 256 operations, not 0/],
    [Array(257).fill(cancelAll()), /not 257/],
    [[{ ...pay, amount: 12.5 }], /amount must be a bigint or a safe integer/],
    [[{ ...pay, amount: 2 ** 53 }], /safe integer/],
    [[{ ...pay, amount: "5" }], /not the string 5/],
    [[{ ...pay, amount: undefined }], /amount must be/],
    [[{ ...pay, amount: -1n }], /from 0 to 18446744073709551615, not -1/],
    [[{ ...pay, account: 2n ** 64n }], /account must be from 0/],
    [[{ ...pay, asset: 65_536 }], /asset must be from 0 to 65535/],
    [[{ ...order, orderId: 2 ** 32 }], /orderId must be from 0 to 4294967295/],
    [[{ ...order, side: "SELL" }], /side must be buy or sell/],
    [[{ ...order, timeInForce: "day" }], /timeInForce must be/],
    [[{ kind: "add_key", publicKey: key.publicKey }], /tradeOnly must be/],
    [[{ kind: "withdraw", address: "abcd", asset: 0, amount: 1 }], /address must be 64 hex digits/],
    [[{ ...order, kind: "replace", timeInForce: "fok" }], /timeInForce must be gtc or post_only/],
    [[{ ...order, kind: "replace", timeInForce: "ioc" }], /timeInForce must be gtc or post_only/],
    [[{ kind: "add_key", publicKey: key.publicKey, tradeOnly: false, noLimit: true }], /only for a trading key/],
    [[{ kind: "grant", key: 1, market: 0, price: 1, maxLots: 1 }], /maxLoss must be/],
    [[{ ...pay, ref: "INV-7" }], /"ref" is unknown in the transfer/],
    [[{ ...pay, aliases: [1] }], /need a reference/],
    [[{ ...pay, reference: "a", aliases: [1, 2, 3, 4] }], /1 to 3 aliases/],
    [[{ ...order, time_in_force: "ioc" }], /"time_in_force" is unknown/],
    [[{ kind: "mint" }], /no operation of kind "mint"/],
  ];
  for (const [operations, message] of cases) {
    const tx = { chainId: vectors.chain, domain: "T", key: 0, sequence: 0 } as const;
    await assert.rejects(signTransaction(key, { ...tx, operations: operations as Operation[] }), {
      name: "InputError",
      message,
    });
  }
});

test("key files are private, never replaced, and never quoted", async (t) => {
  const folder = await mkdtemp(join(tmpdir(), "quayside-keys-"));
  t.after(() => rm(folder, { recursive: true }));
  const path = join(folder, "a.key");
  const made = await createKeyFile(path);
  assert.equal((await stat(path)).mode & 0o777, 0o600);
  await assert.rejects(createKeyFile(path), { code: "EEXIST" });
  assert.equal((await readKeyFile(path)).publicKey, made.publicKey);

  await writeFile(path, `\uFEFF${(await readFile(path, "utf8")).replaceAll("\n", "\r\n")}`);
  assert.equal((await readKeyFile(path)).publicKey, made.publicKey);
  await chmod(path, 0o644);
  await assert.rejects(readKeyFile(path), /mode 644\); run chmod 600/);

  const other = generateKeyPairSync("x25519").privateKey.export({ type: "pkcs8", format: "pem" }).toString();
  for (const text of [vectorSecret, vectorPem.replace("MC4C", "MC5C"), other]) {
    const quoted = (error: unknown) => inspect(error, { depth: 9 }).includes(vectorSecret.slice(-20));
    await assert.rejects(importKey(text), (error) => error instanceof InputError && !quoted(error));
  }
  assert.deepEqual(JSON.parse(JSON.stringify(key)), { publicKey: vectors.publicKey });
});

test("each fresh signature is new, and valid", async () => {
  const seen = new Set<string>();
  for (let i = 0; i < 200; i++) {
    const pem = i % 2 === 0 ? vectorPem : await generatePem();
    const signature = Buffer.from((await (await importKey(pem)).signAfresh?.(Uint8Array.of(1, 2))) ?? []);
    assert.ok(verify(null, Uint8Array.of(1, 2), createPublicKey(pem), signature));
    seen.add(signature.subarray(0, 32).toString("hex"));
  }
  assert.equal(seen.size, 200);
});
