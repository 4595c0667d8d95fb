import assert from "node:assert/strict";
import { test } from "node:test";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import type { Client } from "@tidewell/quayside";
import { newKey, signerOf } from "../app/src/keys.js";

test("the app counts a ledger node's key, and not its names", async (t) => {
  const [liar, second, third, absent] = await Promise.all([newKey(), newKey(), newKey(), newKey()]);
  const content = JSON.stringify({ chainId: "00", ledger: ["liar", "alias", "second", "third"] });
  Object.assign(globalThis, { document: { querySelector: () => ({ content }) } });
  const { ledgerAccount } = await import("../app/src/ledger.js");
  const up = new Map(Object.entries({ liar, alias: liar }));
  t.mock.method(globalThis, "fetch", async (url: string, sent: { body: string; headers: Record<string, string> }) => {
    const [name = "", , method = ""] = url.split("/");
    const key = up.get(name);
    assert.ok(key, "the node is down");
    const text = JSON.stringify({ signingId: "AA==", balances: [key === liar ? "999" : "5"] });
    const message = concatBytes(
      utf8ToBytes("quayside/answer/1\0"),
      ...[sent.body, text].map((part) => sha256(utf8ToBytes(part))),
      utf8ToBytes(`application/json ${method} ${sent.headers["Quayside-Challenge"] ?? ""}`),
    );
    const signature = bytesToHex(await signerOf(key).sign(message));
    return new Response(text, { headers: { "Quayside-Answer": key.publicKey + signature } });
  });
  const genesisJson = JSON.stringify({ validators: [liar, second, third, absent].map((key) => key.publicKey) });
  const client = { verifiedHeight: 0n, chain: { genesisJson, signingId: "00" } } as unknown as Client;

  await assert.rejects(ledgerAccount(client, "00"), /fewer than 2/);
  up.set("second", second).set("third", third);
  assert.equal((await ledgerAccount(client, "00")).balance, 5n);

  await t.test("and bears a fault in a short list of nodes that sign nothing", async (t) => {
    const { settings } = await import("../app/src/settings.js");
    Object.assign(settings, { ledger: ["down", "second", "third"] });
    t.mock.method(globalThis, "fetch", (url: string) =>
      Promise.resolve(
        Response.json({ signingId: "AA==", balances: ["5"] }, { status: url.startsWith("down") ? 503 : 200 }),
      ),
    );
    client.chain.rulesEdition = 2;
    assert.equal((await ledgerAccount(client, "00")).balance, 5n);
    client.chain.rulesEdition = 3;
    await assert.rejects(ledgerAccount(client, "00"), /fewer than 2/);
  });
});
