import { readFileSync } from "node:fs";
import type { UnsignedTransaction } from "../src/index.js";

interface File {
  chain: string;
  seed: string;
  publicKey: string;
  edition1: File["transactions"];
  edition2: File["transactions"];
  edition3: File["transactions"];
  edition4: File["transactions"];
  earmarks: File["transactions"];
  aliases: { reference: string; aliases: bigint[] }[];
  transactions: (Omit<UnsignedTransaction, "chainId" | "operations"> & {
    name: string;
    ops: UnsignedTransaction["operations"];
    id: string;
    transaction: string;
  })[];
}

const WIDE = [
  "key",
  "sequence",
  "lastBlock",
  "account",
  "amount",
  "price",
  "lots",
  "maxFee",
  "maxLots",
  "maxLoss",
  "maxFees",
  "after",
  "fees",
  "sender",
  "approver",
  "step",
  "arbiter",
  "payer",
  "remaining",
];
const PKCS8_HEAD = "302e020100300506032b657004220420";

/** The signing vectors that the Go code is checked against too. */
export const vectors = JSON.parse(
  readFileSync(new URL("../../../internal/core/frame/testdata/signing.json", import.meta.url), "utf8"),
  (name, value: unknown) => {
    if (name === "aliases" && typeof (value as unknown[])[0] === "string") {
      return (value as string[]).map(BigInt);
    }
    return WIDE.includes(name) ? BigInt(value as string) : value;
  },
) as File;

export const vectorSecret = Buffer.from(PKCS8_HEAD + vectors.seed, "hex").toString("base64");
export const vectorPem = `-----BEGIN PRIVATE KEY-----\n${vectorSecret}\n-----END PRIVATE KEY-----\n`;
