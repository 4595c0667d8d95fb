/** A pass shows sequencers which key a request comes from, so that neighbours' floods do not count against it. */
import { concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import type { SigningKey } from "./keys.js";

export const PASS_HEADER = "Quayside-Pass";

/** Returns headers that gain the key's pass once it is signed. Requests work without one, so nothing waits for it. */
export function passHeaders(key: SigningKey, signingId: string): Headers {
  const headers = new Headers();
  signPass(key, signingId).then(
    (pass) => headers.set(PASS_HEADER, pass),
    () => undefined, // the first transaction's signature reports it
  );
  return headers;
}

/** Returns the same headers, once they have the pass. */
export async function signedPass(key: SigningKey, signingId: string): Promise<Headers> {
  return new Headers({ [PASS_HEADER]: await signPass(key, signingId) });
}

async function signPass(key: SigningKey, signingId: string): Promise<string> {
  const message = concatBytes(utf8ToBytes("quayside pass 1\0"), hexToBytes(signingId), utf8ToBytes("the sequencers"));
  const pass = concatBytes(hexToBytes(key.publicKey), await key.sign(new Uint8Array(message)));
  return btoa(String.fromCharCode(...pass))
    .replaceAll("+", "-")
    .replaceAll("/", "_");
}
