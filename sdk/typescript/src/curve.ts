/** The little arithmetic of Ed25519 (RFC 8032) that WebCrypto does not offer. */
import { sha512 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, hexToBytes } from "@noble/hashes/utils.js";

const POINT_BYTES = 32;
const FIELD = 2n ** 255n - 19n;
const ORDER = 2n ** 252n + 27742317777372353535851937790883648493n;
const D = 37095705934669439343138083508754565189542113879843219016388785533085940283555n;
/** The y of a point of order 8. */
const EIGHTH = 2707385501144840649318225287225658788936804267575313519463743609750303402022n;
const SMALL_ORDER = [0n, 1n, FIELD - 1n, EIGHTH, FIELD - EIGHTH];

const fromBytes = (littleEndian: Uint8Array) => BigInt(`0x${bytesToHex(Uint8Array.from(littleEndian).reverse())}`);
const toBytes = (scalar: bigint) => hexToBytes(scalar.toString(16).padStart(2 * POINT_BYTES, "0")).reverse();

/** Whether a key is a point on the curve, and not one of small order, for which anyone can sign. */
export function isUsableKey(key: Uint8Array): boolean {
  const y = BigInt.asUintN(255, fromBytes(key)) % FIELD;
  // x² = (y² − 1) / (d·y² + 1), which is a square if the product of the two is. Euler's criterion tells.
  let base = ((y * y - 1n) * (D * y * y + 1n)) % FIELD;
  let power = 1n;
  for (let exponent = (FIELD - 1n) / 2n; exponent > 0n; exponent >>= 1n) {
    power = exponent & 1n ? (power * base) % FIELD : power;
    base = (base * base) % FIELD;
  }
  return power === 1n && !SMALL_ORDER.includes(y);
}

/**
 * Returns a signer whose signatures are all different, from one that follows RFC 8032.
 *
 * Its nonce is the one that the RFC gives for 32 random bytes followed by the message, so it is sound even if they are
 * not random. `sign` signs that longer text, which gives R and s = r + h·a. Only h differs for the message itself.
 * The first s would give the key away, and never leaves this function.
 */
export function hedged(
  seed: Uint8Array,
  publicKey: Uint8Array,
  sign: (message: Uint8Array<ArrayBuffer>) => Promise<Uint8Array>,
): (message: Uint8Array) => Promise<Uint8Array> {
  const secret = (BigInt.asUintN(254, fromBytes(sha512(seed))) & ~7n) | (1n << 254n);
  return async (message) => {
    // No message that the key signs for a chain starts with a zero.
    const longer = new Uint8Array(concatBytes(new Uint8Array(1), crypto.getRandomValues(new Uint8Array(32)), message));
    const signature = await sign(longer);
    const r = signature.subarray(0, POINT_BYTES);
    const challenge = (text: Uint8Array) => fromBytes(sha512(concatBytes(r, publicKey, text))) % ORDER;
    const s = fromBytes(signature.subarray(POINT_BYTES)) + (ORDER + challenge(message) - challenge(longer)) * secret;
    return concatBytes(r, toBytes(s % ORDER));
  };
}
