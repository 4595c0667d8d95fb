/** The aliases of docs/programmers/signing.md. */
import { sha256 } from "@noble/hashes/sha2.js";
import { utf8ToBytes } from "@noble/hashes/utils.js";

const PLAIN_NUMBER = /^\d[\d.,' ]*$/;

/**
 * Returns one to three hashes of what retyping leaves of a reference: its letters and digits, whatever their case,
 * accents, punctuation and leading zeros.
 */
export function aliasesOf(reference: string): bigint[] {
  const capitals = reference.normalize("NFKD").toLowerCase().toUpperCase();
  const parts = capitals.match(/\p{Nd}+|\p{L}/gu) ?? [];
  const isNumber = (part = "") => /^\p{Nd}/u.test(part);
  const apart = parts.map((part, i) => (isNumber(part) && isNumber(parts[i - 1]) ? "-" : "") + part.replace(/^0+/, ""));
  const spellings = [apart.join(""), parts.join("")];
  if (PLAIN_NUMBER.test(capitals)) {
    const short = capitals.replace(/([.,]\d*?)0+$/, "$1");
    spellings.push(short.replace(/\D/g, "").replace(/^0+/, ""));
  }
  return [...new Set(spellings)].map((text) => new DataView(sha256(utf8ToBytes(text)).buffer).getBigUint64(0, true));
}
