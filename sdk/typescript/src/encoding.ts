/** The signed format of docs/programmers/signing.md. Types can be bypassed, so every field is checked again here. */
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { parseOwner } from "./address.js";
import { InputError } from "./errors.js";
import type { SigningKey } from "./keys.js";
import { checkNames } from "./names.js";
import { ALL_MARKETS, MAX_OPERATIONS, type Operation, type Order, type Payment, type Whole } from "./operations.js";

/** `T` for the sequencer, `F` for a transaction forced through the ledger's inbox. */
export type Domain = "T" | "F";

export interface UnsignedTransaction {
  /** The chain's signing id, as in `reader.chain.signingId`. It is the chain's id until a restore of the ledger loses blocks. */
  chainId: string;
  domain: Domain;
  /** The signer's index in the key table. */
  key: Whole;
  sequence: Whole;
  /** The last ledger block in which it may take effect. By default, any. */
  lastBlock?: Whole;
  operations: readonly Operation[];
}

export interface SignedTransaction {
  id: string;
  /** The body and its signature, as a sequencer takes them. */
  bytes: Uint8Array;
}

const CHAIN_ID_BYTES = 20;
const LAST_BLOCK_TAG = 0x89;
const WIDE_TAG = 0x80;
const CAPPED_TAG = 0x99;
const HINTED_TAG = 0xa9;
const SALT_TAG = 0x8a;
const SALT_BYTES = 8;
const MAX_FEE = 0x20;
const TEXT_REFERENCE = 0x10;
const DIGEST_REFERENCE = 0x20;
const OPEN_ONCE = 0x10;
const WITH_ALIASES = 0x40;
const MAX_ALIASES = 3;
const CHECKED = 0x10;
const DIGEST_BYTES = 16;
const DIGEST_PREFIX = "sha256:";
/** A short text in printable ASCII goes as it is, and so does a digest. */
const KEPT_REFERENCE = /^([ -~]{0,36}|sha256:[\da-f]{32})$/;
const LONGEST_REFERENCE = 36;
const ANOTHER_FOLLOWS = 0x80;
const SIDE_FLAGS = new Map([
  ["buy", 0],
  ["sell", 0x10],
]);
const TIME_IN_FORCE_FLAGS = new Map([
  ["gtc", 0],
  ["ioc", 0x20],
  ["post_only", 0x40],
  ["fok", 0x60],
]);
const CANNOT_REST = 0x20;
const RESTING_FLAGS = new Map([...TIME_IN_FORCE_FLAGS].filter(([, bits]) => !(bits & CANNOT_REST)));
/** An order with these flags ends with a byte of options, whose lowest bits are its time in force. */
const WITH_OPTIONS = 0x60;
const TIME_IN_FORCE_SHIFT = 5;
const LAST_BLOCK_OPTION = 4;
const SLIPPAGE_OPTION = 8;
const MAX_SLIPPAGE_BPS = 10_000;
const NO_LIMIT_FLAGS = new Map([
  [false, 0],
  [true, 0x40],
]);
const ADD_FLAGS = new Map([
  [false, 0],
  [true, 1],
]);
const TRADE_ONLY_FLAGS = new Map([
  [false, 0],
  [true, 0x10],
]);

/** Checks that a value is a whole number of at most so many bits. */
export function whole(name: string, value: Whole, bits = 64): bigint {
  if (typeof value !== "bigint" && !Number.isSafeInteger(value)) {
    throw new InputError(`${name} must be a bigint or a safe integer, not the ${typeof value} ${value}`);
  }
  const exact = BigInt(value);
  if (BigInt.asUintN(bits, exact) !== exact) {
    throw new InputError(`${name} must be from 0 to ${2n ** BigInt(bits) - 1n}, not ${exact}`);
  }
  return exact;
}

function hex(name: string, text: string, bytes: number): Uint8Array {
  if (!/^[\da-f]*$/i.test(text) || text.length !== 2 * bytes) {
    throw new InputError(`${name} must be ${2 * bytes} hex digits`);
  }
  return hexToBytes(text);
}

/** Returns a reference as statements show it: the text if it is up to 36 ASCII characters, and otherwise a digest. */
export function referenceOf(text: string): string {
  if (typeof text !== "string") {
    throw new InputError(`a reference must be a string, not a ${typeof text}`);
  }
  return KEPT_REFERENCE.test(text)
    ? text
    : DIGEST_PREFIX + bytesToHex(sha256(utf8ToBytes(text)).subarray(0, DIGEST_BYTES));
}

function encodeReference(text = ""): { flags: number; bytes: number[] } {
  const shown = referenceOf(text);
  if (shown.length > LONGEST_REFERENCE) {
    return { flags: DIGEST_REFERENCE, bytes: [...hexToBytes(shown.slice(DIGEST_PREFIX.length))] };
  }
  return shown === ""
    ? { flags: 0, bytes: [] }
    : { flags: TEXT_REFERENCE, bytes: [shown.length, ...utf8ToBytes(shown)] };
}

export function littleEndian(numbers: bigint[]): Uint8Array {
  const view = new DataView(new ArrayBuffer(8 * numbers.length));
  numbers.forEach((number, i) => view.setBigUint64(8 * i, number, true));
  return new Uint8Array(view.buffer);
}

function encodeAliases({ reference, aliases, after, checked }: Payment): number[] {
  if (aliases === undefined && after === undefined && !checked) {
    return [];
  }
  if (!reference || !aliases?.length || aliases.length > MAX_ALIASES) {
    throw new InputError(`aliases and after need a reference, and 1 to ${MAX_ALIASES} aliases`);
  }
  const names = littleEndian(aliases.map((alias) => whole("an alias", alias)));
  return [aliases.length | (checked ? CHECKED : 0), ...names, ...varint("after", after ?? 0)];
}

/** The low byte of an asset or a market. */
function byte(name: string, value: number): number {
  return Number(whole(name, value, 16)) & 0xff;
}

/** A transfer's flags and fields, which an earmark has too. */
function encodePayment(op: Payment): { flags: number; bytes: number[] } {
  const { flags, bytes } = encodeReference(op.reference);
  const aliases = encodeAliases(op);
  return {
    flags: flags | (aliases.length > 0 ? WITH_ALIASES : 0),
    bytes: [
      byte("asset", op.asset),
      ...varint("account", op.account),
      ...varint("amount", op.amount),
      ...bytes,
      ...aliases,
    ],
  };
}

/** An operation on an earmark has a transfer's flags in a byte of their own. */
function earmarkForm(flags: number): number {
  if (flags === 0) {
    throw new InputError("an earmark needs a reference");
  }
  return flags >> 4;
}

const isPayment = (op: Operation) => op.kind === "transfer" || op.kind === "earmark";

/** Has a payment that names no highest fee name that of a reference. An earmark takes the room of two. */
export function capped(op: Operation, referenceFee: bigint | undefined): Operation {
  return isPayment(op) && op.reference && op.maxFee === undefined && referenceFee !== undefined
    ? { ...op, maxFee: op.kind === "earmark" ? 2n * referenceFee : referenceFee }
    : op;
}

/** What comes before a payment that names a highest fee. */
function feeCap(op: Operation): number[] {
  if (!isPayment(op) || op.maxFee === undefined) {
    return [];
  }
  if (!op.reference) {
    throw new InputError("maxFee needs a reference");
  }
  const hint = whole("hint", op.hint ?? 0);
  return [...(hint ? [HINTED_TAG, ...littleEndian([hint])] : [CAPPED_TAG]), ...varint("maxFee", op.maxFee)];
}

/** What comes before an operation whose asset or market does not fit its byte. */
function highByte(op: Operation): number[] {
  const number =
    isPayment(op) || op.kind === "withdraw" || op.kind === "add_paying_key" ? op.asset : "market" in op ? op.market : 0;
  return number >= 0xff && number !== ALL_MARKETS ? [WIDE_TAG, number >> 8] : [];
}

function varint(name: string, value: Whole, bits?: number): number[] {
  const bytes = [];
  let rest = whole(name, value, bits);
  for (; rest >= 0x80n; rest >>= 7n) {
    bytes.push(Number(rest & 0x7fn) | 0x80);
  }
  bytes.push(Number(rest));
  return bytes;
}

function flag<T>(name: string, flags: Map<T, number>, value: T): number {
  const bits = flags.get(value);
  if (bits === undefined) {
    throw new InputError(`${name} must be ${[...flags.keys()].join(" or ")}, not ${JSON.stringify(value)}`);
  }
  return bits;
}

function encodeTerms(order: Order, timesInForce: Map<string, number>): { flags: number; bytes: number[] } {
  const { lastBlock, slippageBps, timeInForce = slippageBps === undefined ? "gtc" : "ioc" } = order;
  const flags = flag("timeInForce", timesInForce, timeInForce);
  const options = flags >> TIME_IN_FORCE_SHIFT;
  if (flags & CANNOT_REST ? lastBlock !== undefined : slippageBps !== undefined) {
    throw new InputError("lastBlock is only for a gtc or post_only order, and slippageBps for an ioc or fok one");
  }
  if (lastBlock !== undefined) {
    if (whole("lastBlock", lastBlock) === 0n) {
      throw new InputError("an order's lastBlock must be a block, from 1");
    }
    return { flags: WITH_OPTIONS, bytes: [options | LAST_BLOCK_OPTION, ...varint("lastBlock", lastBlock, 32)] };
  }
  if (slippageBps !== undefined) {
    if (whole("slippageBps", slippageBps) > MAX_SLIPPAGE_BPS) {
      throw new InputError(`slippageBps must be from 0 to ${MAX_SLIPPAGE_BPS}, not ${slippageBps}`);
    }
    return { flags: WITH_OPTIONS, bytes: [options | SLIPPAGE_OPTION, ...varint("slippageBps", slippageBps)] };
  }
  return { flags, bytes: flags === WITH_OPTIONS ? [options] : [] };
}

const PAYMENT_FIELDS = [
  "kind",
  "account",
  "asset",
  "amount",
  "reference",
  "aliases",
  "after",
  "checked",
  "hint",
  "maxFee",
];
const ORDER_FIELDS = ["kind", "market", "orderId", "side", "price", "lots", "timeInForce", "lastBlock"];
/** The operations with a field that may be left out, where a misspelling would go unnoticed. */
const FIELDS: Partial<Record<Operation["kind"], string[]>> = {
  transfer: PAYMENT_FIELDS,
  earmark: [...PAYMENT_FIELDS, "lastBlock", "arbiter"],
  place_order: [...ORDER_FIELDS, "slippageBps"],
  replace: ORDER_FIELDS,
  open_account: ["kind", "publicKey", "once"],
  add_key: ["kind", "publicKey", "tradeOnly", "noLimit", "maxFee"],
  keep_key: ["kind", "publicKey", "key", "add", "maxFee"],
  grant: ["kind", "key", "market", "price", "maxLoss", "maxLots", "maxFees"],
  add_paying_key: ["kind", "publicKey", "asset", "amount", "fees", "maxFee"],
  guard: ["kind", "publicKey", "key", "maxFee"],
};

function encodeOperation(op: Operation, follows: number): number[] {
  const { kind } = op;
  const fields = FIELDS[kind];
  if (fields) {
    checkNames(`the ${kind}`, op, fields);
  }
  switch (kind) {
    case "transfer": {
      const { flags, bytes } = encodePayment(op);
      return [follows | 1 | flags, ...bytes];
    }
    case "earmark": {
      const { flags, bytes } = encodePayment(op);
      const arbiter = op.arbiter === undefined ? 0 : whole("arbiter", op.arbiter) + 1n;
      return [
        follows | 0x1a,
        earmarkForm(flags),
        ...bytes,
        ...varint("lastBlock", op.lastBlock, 32),
        ...varint("arbiter", arbiter),
      ];
    }
    case "release_earmark":
    case "return_earmark": {
      const { flags, bytes } = encodeReference(op.reference);
      const named = [earmarkForm(flags), ...varint("payer", op.payer), ...bytes, ...varint("remaining", op.remaining)];
      return op.kind === "return_earmark"
        ? [follows | 0x3a, ...named]
        : [follows | 0x2a, ...named, ...varint("amount", op.amount)];
    }
    case "place_order":
    case "replace": {
      const { flags, bytes } = encodeTerms(op, kind === "replace" ? RESTING_FLAGS : TIME_IN_FORCE_FLAGS);
      return [
        follows | (kind === "replace" ? 11 : 2) | flag("side", SIDE_FLAGS, op.side) | flags,
        byte("market", op.market),
        ...varint("orderId", op.orderId, 32),
        ...varint("price", op.price),
        ...varint("lots", op.lots),
        ...bytes,
      ];
    }
    case "cancel_after":
      return [follows | 14, ...varint("lastBlock", op.lastBlock, 32)];
    case "remove_ended":
      return [
        follows | 0x0f,
        byte("market", op.market),
        ...varint("account", op.account),
        ...varint("orderId", op.orderId, 32),
      ];
    case "collect_fees":
      return [follows | 0x1f, byte("market", op.market)];
    case "cancel":
      return [follows | 3, byte("market", op.market), ...varint("orderId", op.orderId, 32)];
    case "cancel_all":
      return [follows | 4, byte("market", op.market)];
    case "withdraw":
      return [
        follows | 5,
        byte("asset", op.asset),
        ...parseOwner(op.address, "address"),
        ...varint("amount", op.amount),
      ];
    case "open_account":
      return [follows | 6 | (op.once ? OPEN_ONCE : 0), ...parseOwner(op.publicKey, "publicKey")];
    case "add_key": {
      const maxFee = whole("maxFee", op.maxFee ?? 0);
      const noLimit = flag("noLimit", NO_LIMIT_FLAGS, op.noLimit ?? false);
      if (noLimit && !op.tradeOnly) {
        throw new InputError("noLimit is only for a trading key");
      }
      return [
        follows | 7 | flag("tradeOnly", TRADE_ONLY_FLAGS, op.tradeOnly) | noLimit | (maxFee ? MAX_FEE : 0),
        ...parseOwner(op.publicKey, "publicKey"),
        ...(maxFee ? varint("maxFee", maxFee) : []),
      ];
    }
    case "revoke_key":
      return [follows | 8, ...varint("key", op.key)];
    case "revoke_public_key":
      return [follows | 0x4f, ...parseOwner(op.publicKey, "publicKey")];
    case "keep_key":
      return [
        follows | 0x5f,
        ...parseOwner(op.publicKey, "publicKey"),
        ...varint("key", op.key ?? 0),
        flag("add", ADD_FLAGS, op.add ?? false),
        ...(op.add ? varint("maxFee", op.maxFee ?? 0) : []),
      ];
    case "revoke_other_keys":
      return [follows | 0x6f];
    case "revoke_grants":
      return [follows | 0x7f, ...varint("key", op.key)];
    case "grant":
      return [
        follows | 12,
        byte("market", op.market),
        ...varint("key", op.key),
        ...varint("price", op.price),
        ...varint("maxLots", op.maxLots),
        ...varint("maxLoss", op.maxLoss),
        ...varint("maxFees", op.maxFees ?? 0),
      ];
    case "sweep":
      return [follows | 13, ...varint("key", op.key)];
    case "add_paying_key":
      return [
        follows | 0x10,
        byte("asset", op.asset),
        ...parseOwner(op.publicKey, "publicKey"),
        ...varint("amount", op.amount),
        ...varint("fees", op.fees ?? 0),
        ...varint("maxFee", op.maxFee ?? 0),
      ];
    case "approve":
      return [
        follows | 0x20,
        ...varint("sender", op.sender),
        ...varint("lastBlock", op.lastBlock, 32),
        ...hex("hash", op.hash, 32),
      ];
    case "use_approval":
      return [
        follows | 0x30,
        ...varint("approver", op.approver),
        ...varint("step", op.step),
        ...hex("next", op.next, 32),
      ];
    case "guard":
      return [
        follows | 0x40,
        ...parseOwner(op.publicKey, "publicKey"),
        ...varint("key", op.key ?? 0),
        ...varint("maxFee", op.maxFee ?? 0),
      ];
    case "unguard":
      return [follows | 0x50];
    default:
      throw new InputError(`there is no operation of kind ${JSON.stringify(kind)}`);
  }
}

export function encodeOperations(operations: readonly Operation[]): number[] {
  if (operations.length < 1 || operations.length > MAX_OPERATIONS) {
    throw new InputError(`a transaction has 1 to ${MAX_OPERATIONS} operations, not ${operations.length}`);
  }
  if (operations.some(({ kind }, i) => i > 0 && kind === "use_approval")) {
    throw new InputError("a use_approval must be the first operation");
  }
  return operations.flatMap((op, i) => [
    ...feeCap(op),
    ...highByte(op),
    ...encodeOperation(op, i + 1 < operations.length ? ANOTHER_FOLLOWS : 0),
  ]);
}

/** Puts randomness before the operations, so that no other program signs the same message. */
export function salted(encodedOperations: number[]): number[] {
  return [SALT_TAG, ...crypto.getRandomValues(new Uint8Array(SALT_BYTES)), ...encodedOperations];
}

/** Makes the messages that one key signs on one chain. */
export class Messages {
  readonly #head: number[];

  constructor(chainId: string, domain: Domain, key: Whole) {
    this.#head = [domain.charCodeAt(0), ...hex("chainId", chainId, CHAIN_ID_BYTES), ...varint("key", key)];
  }

  at(sequence: Whole, encodedOperations: number[], lastBlock: Whole = 0): Uint8Array<ArrayBuffer> {
    const expiry = whole("lastBlock", lastBlock) === 0n ? [] : [LAST_BLOCK_TAG, ...varint("lastBlock", lastBlock)];
    return new Uint8Array(this.#head.concat(varint("sequence", sequence), expiry, encodedOperations));
  }
}

export function idOf(message: Uint8Array): string {
  return bytesToHex(sha256(message));
}

/** Returns the bytes that a sequencer takes. */
export function withSignature(message: Uint8Array, signature: Uint8Array): Uint8Array {
  return concatBytes(message.subarray(1 + CHAIN_ID_BYTES), signature);
}

/** Signs one transaction, with no network. A {@link Signer} does this for you, and keeps the sequence numbers. */
export async function signTransaction(key: SigningKey, tx: UnsignedTransaction): Promise<SignedTransaction> {
  checkNames("the transaction", tx, ["chainId", "domain", "key", "sequence", "lastBlock", "operations"]);
  const message = new Messages(tx.chainId, tx.domain, tx.key).at(
    tx.sequence,
    encodeOperations(tx.operations),
    tx.lastBlock,
  );
  return { id: idOf(message), bytes: withSignature(message, await key.sign(message)) };
}
