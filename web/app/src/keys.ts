/** Keys that the browser signs with and never gives back, and the spare key's printed code. */
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, hexToBytes, randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { base32crockford, base64urlnopad } from "@scure/base";
import type { SigningKey } from "@tidewell/quayside";

export interface HeldKey {
  publicKey: string;
  /** Not extractable. */
  secret: CryptoKey;
}

export interface Purse extends HeldKey {
  /** The public key of the phone that it is for. */
  phone: string;
  /** Its account, once the browser has gone on to another. */
  account?: bigint;
}

const ED25519 = "Ed25519";
/** What PKCS #8 puts before an Ed25519 seed. */
const PKCS8_HEAD = hexToBytes("302e020100300506032b657004220420");
const SECRET_BYTES = 16;
const CHECK_BYTES = 4;

export function signerOf({ publicKey, secret }: HeldKey): SigningKey {
  return { publicKey, sign: async (message) => new Uint8Array(await crypto.subtle.sign(ED25519, secret, message)) };
}

export async function isSignedBy(publicKey: string, message: Uint8Array, signature: string): Promise<boolean> {
  const key = await crypto.subtle.importKey("raw", new Uint8Array(hexToBytes(publicKey)), ED25519, false, ["verify"]);
  return crypto.subtle.verify(ED25519, key, new Uint8Array(hexToBytes(signature)), new Uint8Array(message));
}

export async function newKey(): Promise<HeldKey> {
  const pair = await crypto.subtle.generateKey(ED25519, false, ["sign", "verify"]);
  const publicKey = new Uint8Array(await crypto.subtle.exportKey("raw", pair.publicKey));
  return { publicKey: bytesToHex(publicKey), secret: pair.privateKey };
}

async function derive(domain: string, ...parts: Uint8Array[]): Promise<HeldKey> {
  const der = new Uint8Array(concatBytes(PKCS8_HEAD, sha256(concatBytes(utf8ToBytes(domain), ...parts))));
  const load = (extractable: boolean) => crypto.subtle.importKey("pkcs8", der, ED25519, extractable, ["sign"]);
  const { x = "" } = await crypto.subtle.exportKey("jwk", await load(true));
  return { publicKey: bytesToHex(base64urlnopad.decode(x)), secret: await load(false) };
}

/** The secret on the paper. It is never stored. spare.go reads the same code. */
export class Spare {
  readonly #secret: Uint8Array;

  constructor(secret: Uint8Array = randomBytes(SECRET_BYTES)) {
    this.#secret = secret;
  }

  static parse(text: string): Spare {
    const plain = text.replace(/[\s\p{Pd}]/gu, "");
    if (!/^[\da-tv-z]{32}$/i.test(plain)) {
      throw new Error("a spare key is 32 letters and digits, in 8 groups of 4, and has no U");
    }
    const bytes = base32crockford.decode(plain);
    const spare = new Spare(bytes.slice(0, SECRET_BYTES));
    if (spare.groups.join("") !== base32crockford.encode(bytes)) {
      throw new Error("this has a typing error. Compare it with the paper, group by group");
    }
    return spare;
  }

  get groups(): string[] {
    const checked = concatBytes(this.#secret, sha256(this.#secret).subarray(0, CHECK_BYTES));
    return base32crockford.encode(checked).match(/.{4}/g) ?? [];
  }

  key(): Promise<HeldKey> {
    return derive("quayside spare key 1\0", this.#secret);
  }

  /**
   * The ledger address through which one phone's fast withdrawals pass. The paper gives every phone's, so a new phone
   * finds what an old one left there, and an old one cannot touch a new one's.
   */
  async purse(phone: string): Promise<Purse> {
    return { ...(await derive("quayside purse 1\0", this.#secret, hexToBytes(phone))), phone };
  }
}
