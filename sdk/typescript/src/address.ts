import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { isUsableKey } from "./curve.js";
import { InputError } from "./errors.js";

const ADDRESS = /^[\da-f]{64}$/i;

/** Writes an address or a public key for people. Which of its letters are capitals is a checksum. */
export function formatAddress(address: string): string {
  const plain = address.toLowerCase();
  const sum = sha256(hexToBytes(plain));
  return plain.replace(/[a-f]/g, (digit, i: number) =>
    ((sum[i >> 3] ?? 0) << (i % 8)) & 0x80 ? digit.toUpperCase() : digit,
  );
}

/**
 * Reads an address or a public key as plain hex. In mixed case, a typing error is refused.
 * The error leaves the text out, since a secret may have been passed by mistake.
 */
export function plainHex(text: string, name = "address"): string {
  if (!ADDRESS.test(text)) {
    throw new InputError(`${name} must be 64 hex digits`);
  }
  if (![text.toLowerCase(), text.toUpperCase(), formatAddress(text)].includes(text)) {
    throw new InputError(
      `${name} has a typing error: its capital letters are a checksum, which does not match; copy it again`,
    );
  }
  return text.toLowerCase();
}

/** Reads an address that a person may have typed. It must have its checksum, as {@link formatAddress} writes it. */
export function parseChecksummed(text: string, name = "address"): string {
  const address = plainHex(text, name);
  if (text !== formatAddress(address)) {
    throw new InputError(
      `${name} has no checksum, so a typing error in it would go unnoticed; give it with its capitals`,
    );
  }
  return address;
}

/** Reads a key that is to own money, and refuses one for which no one, or anyone, can sign. */
export function parseOwner(text: string, name: string): Uint8Array {
  const key = hexToBytes(plainHex(text, name));
  if (!isUsableKey(key)) {
    throw new InputError(`${bytesToHex(key)} is not a public key that can own money`);
  }
  return key;
}
