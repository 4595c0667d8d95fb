import { base64Decode, base64Encode } from "@bufbuild/protobuf/wire";
import { bytesToHex, concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import { hedged } from "./curve.js";
import { InputError } from "./errors.js";

/** An Ed25519 key. Implement it to keep the secret elsewhere, such as in a hardware module. */
export interface SigningKey {
  /** In hex. It is also the key's ledger address. */
  readonly publicKey: string;
  /** Returns the 64-byte signature of RFC 8032. */
  sign(message: Uint8Array<ArrayBuffer>): Promise<Uint8Array>;
  /**
   * Returns a valid signature that no other call returns. With it, a signer can always tell its transaction from the
   * same one of another program that has the key. Without it, on old rules, that rests on the sequencers' word.
   */
  signAfresh?(message: Uint8Array<ArrayBuffer>): Promise<Uint8Array>;
}

const ED25519 = "Ed25519";
/** What PKCS #8 puts before an Ed25519 seed. */
const PKCS8_HEAD = "302e020100300506032b657004220420";
const PEM = /-----BEGIN PRIVATE KEY-----([\w+/=\s]+)-----END PRIVATE KEY-----/;

function webCrypto(): SubtleCrypto {
  if ((crypto as Partial<Crypto>).subtle === undefined) {
    throw new InputError("a browser signs only on a page served over HTTPS or from localhost");
  }
  return crypto.subtle;
}

/** Makes a new key, as the text of a key file. Whoever reads that text can spend the key's money. */
export async function generatePem(): Promise<string> {
  const { privateKey } = await webCrypto().generateKey(ED25519, true, ["sign", "verify"]);
  const der = new Uint8Array(await webCrypto().exportKey("pkcs8", privateKey));
  return `-----BEGIN PRIVATE KEY-----\n${base64Encode(der)}\n-----END PRIVATE KEY-----\n`;
}

/** Reads the text of a key file. The secret cannot be read back from the result, and no error quotes it. */
export async function importKey(pem: string): Promise<SigningKey> {
  const subtle = webCrypto();
  const encoded = PEM.exec(pem)?.[1];
  if (encoded === undefined) {
    throw new InputError("this is not a key file: it has no PEM block of an unencrypted private key");
  }
  try {
    const der = new Uint8Array(base64Decode(encoded));
    const { seed, publicKey } = await halvesOf(der);
    const secret = await subtle.importKey("pkcs8", der, ED25519, false, ["sign"]);
    const sign: SigningKey["sign"] = async (message) => new Uint8Array(await subtle.sign(ED25519, secret, message));
    return { publicKey: bytesToHex(publicKey), sign, signAfresh: hedged(seed, publicKey, sign) };
  } catch (cause) {
    throw new InputError("the key file does not hold an Ed25519 private key", { cause });
  }
}

async function halvesOf(der: Uint8Array<ArrayBuffer>): Promise<{ seed: Uint8Array; publicKey: Uint8Array }> {
  const { d, x } = await webCrypto().exportKey(
    "jwk",
    await webCrypto().importKey("pkcs8", der, ED25519, true, ["sign"]),
  );
  return { seed: base64Decode(d ?? ""), publicKey: base64Decode(x ?? "") };
}

export async function publicKeyOfSeed(seed: Uint8Array): Promise<string> {
  return bytesToHex((await halvesOf(new Uint8Array(concatBytes(hexToBytes(PKCS8_HEAD), seed)))).publicKey);
}
