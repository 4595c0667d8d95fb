/** The keys that this repository and its documents give away, as internal/user/devkeys lists them. */
import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { parseOwner } from "./address.js";
import { InputError } from "./errors.js";
import { publicKeyOfSeed } from "./keys.js";

const LISTED_SEEDS = 256;
const LISTED_ACCOUNTS = 4;
/** That of RFC 8032's first test, which the signing vectors use. */
const VECTOR_SEED = "9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60";

let known: Promise<Set<string>> | undefined;

function seeds(): Uint8Array[] {
  const all: Uint8Array[] = [hexToBytes(VECTOR_SEED)];
  const word = (small: number) => Uint8Array.of(small, 0, 0, 0, 0, 0, 0, 0);
  for (let seed = 0; seed < LISTED_SEEDS; seed++) {
    all.push(new Uint8Array(32).fill(seed));
    for (let account = 0; account < LISTED_ACCOUNTS; account++) {
      all.push(sha256(concatBytes(utf8ToBytes("quayside/workload/key"), word(seed), word(account))));
    }
  }
  return all;
}

/** Returns the public keys that must own nothing on the chain with this genesis. They are derived once. */
export async function forbiddenKeys(genesisJson: string): Promise<ReadonlySet<string>> {
  if ((JSON.parse(genesisJson || "{}") as { devnet?: boolean }).devnet) {
    return new Set();
  }
  known ??= Promise.all(seeds().map(publicKeyOfSeed)).then((keys) => new Set(keys));
  return known;
}

export function refuseForbidden(forbidden: ReadonlySet<string>, owner: string): void {
  if (forbidden.has(owner.toLowerCase())) {
    throw new InputError(`key ${owner} is a development key, which anyone can derive, so it works only on a devnet`);
  }
}

/** Refuses an address for which no one, or anyone, can sign. A `Signer` does this for you. */
export async function checkOwner(chain: { genesisJson: string }, address: string): Promise<void> {
  parseOwner(address, "address");
  refuseForbidden(await forbiddenKeys(chain.genesisJson), address);
}
