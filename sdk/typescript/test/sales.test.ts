import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { test } from "node:test";
import { importKey, signSale } from "../src/index.js";
import { vectorPem } from "./vectors.js";

type Vector = Record<"chain" | "number" | "amount" | "price" | "lastBlock" | "sale", string> & { asset: number };

test("a sale is signed as the published vector is", async () => {
  const file = new URL("../../../internal/core/ledger/wallet/testdata/sale.json", import.meta.url);
  const v = JSON.parse(await readFile(file, "utf8")) as Vector;
  const signed = await signSale(await importKey(vectorPem), {
    chainId: v.chain,
    number: BigInt(v.number),
    asset: v.asset,
    amount: BigInt(v.amount),
    price: BigInt(v.price),
    lastBlock: BigInt(v.lastBlock),
  });
  assert.equal(Buffer.from(signed).toString("hex"), v.sale);
});
