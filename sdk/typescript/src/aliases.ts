/** The aliases of docs/programmers/signing.md. */
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { referenceOf } from "./encoding.js";
import { InputError } from "./errors.js";

const PLAIN_NUMBER = /^\d[\d.,' ]*$/;
const DIGEST = /^sha256:[0-9a-f]{32}$/;
const UNKNOWN = /\p{Cn}/u;
const QUALIFIED = /^(?:#([\w-]{21}[AQgw])|(.+) )@(\d+)(?:\/\d)?$/s;
/** Old letters that got their capitals only in Unicode 16 and 17. */
const LATE_CAPITALS: Record<string, string> = { ƛ: "\ua7dc", ɤ: "\ua7cb", "\ua7d3": "\ua7d2", "\ua7d5": "\ua7d4" };

/**
 * Returns the invoice that a payment's reference stands for. To account 42, "1001 @42" and its second part "1001 @42/2"
 * are both invoice "1001". A number that leaves no room for the payee's comes back as a digest, as from `referenceOf`.
 */
export function invoiceOf(reference: string, payee: bigint | number): string {
  const [, digest, text = "", to] = QUALIFIED.exec(reference) ?? [];
  if (to !== String(payee)) {
    return reference;
  }
  if (digest === undefined) {
    return invoiceOf(text, payee);
  }
  const bytes = atob(digest.replaceAll("-", "+").replaceAll("_", "/"));
  return `sha256:${bytesToHex(Uint8Array.from(bytes, (byte) => byte.charCodeAt(0)))}`;
}

/** Returns what is posted for a reference that ends in its payee's number: of "März @42", only "März" is hashed. */
export function shortReference(reference: string, payee: bigint | number): string {
  const [, , text, to] = QUALIFIED.exec(reference) ?? [];
  if (text === undefined || to !== String(payee) || referenceOf(reference) === reference) {
    return reference;
  }
  const digest = btoa(String.fromCharCode(...sha256(utf8ToBytes(text)).subarray(0, 16)));
  return `#${digest.replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "")}${reference.slice(text.length + 1)}`;
}

/**
 * Returns one to three hashes of what retyping leaves of a reference: its letters and digits, whatever their case,
 * accents, punctuation and leading zeros. It refuses a character that only a later Unicode could know.
 */
export function aliasesOf(reference: string): bigint[] {
  if (UNKNOWN.test(reference)) {
    throw new InputError("the reference has a character that this system's Unicode lacks; leave that out");
  }
  const capitals = reference.normalize("NFKD").toLowerCase().toUpperCase();
  const parts = (capitals.match(/\p{Nd}+|\p{L}/gu) ?? []).map((part) => LATE_CAPITALS[part] ?? part);
  const isNumber = (part = "") => /^\p{Nd}/u.test(part);
  const apart = parts.map((part, i) => (isNumber(part) && isNumber(parts[i - 1]) ? "-" : "") + part.replace(/^0+/, ""));
  const spellings = [apart.join(""), parts.join("")];
  if (PLAIN_NUMBER.test(capitals)) {
    const short = capitals.replace(/([.,]\d*?)0+$/, "$1");
    spellings.push(short.replace(/\D/g, "").replace(/^0+/, ""));
  }
  return [...new Set(spellings)].map((text) => new DataView(sha256(utf8ToBytes(text)).buffer).getBigUint64(0, true));
}

/** Returns what stands in for a text that a hash hides from the rules, or 0 if the payment needs no such hint. */
export function hintOf(reference: string, payee: bigint | number, withAliases: boolean): bigint {
  const invoice = invoiceOf(reference, payee);
  const isHashed = (text: string) => DIGEST.test(referenceOf(text));
  const startOf = (text: string) => new DataView(hexToBytes(referenceOf(text).slice(-32)).buffer).getBigUint64(0, true);
  if (DIGEST.test(invoice)) {
    return startOf(invoice);
  }
  if (withAliases) {
    const whole = `${invoice} @${payee}`; // as release 0.3.0 hashed it
    return isHashed(whole) ? startOf(whole) : 0n;
  }
  return isHashed(reference) && !UNKNOWN.test(invoice) ? (aliasesOf(invoice)[0] ?? 0n) : 0n;
}

/**
 * Returns a reference without what cannot be seen: spaces at its ends, odd or doubled spaces, invisible marks, and the
 * choice between two codes for one letter. Commands and the app post that, so `transfer` refuses any other.
 */
export function tidyReference(reference: string): string {
  return reference
    .replace(/\p{Cf}/gu, "")
    .replace(/\p{White_Space}+/gu, " ")
    .trim()
    .normalize();
}
