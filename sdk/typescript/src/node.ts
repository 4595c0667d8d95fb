/**
 * The parts of the client that need files: key files and network.toml.
 *
 * @module
 */
import { existsSync } from "node:fs";
import { open, readFile, rm, stat } from "node:fs/promises";
import { dirname, join } from "node:path";
import { rootCertificates } from "node:tls";
import { isDeepStrictEqual } from "node:util";
import { parse } from "smol-toml";
import type { Dispatcher } from "undici";
import { Client } from "./client.js";
import { type CallOptions, toError } from "./deadline.js";
import { InputError, OtherChainError } from "./errors.js";
import { generatePem, importKey, type SigningKey } from "./keys.js";
import { checkNames } from "./names.js";
import type { Whole } from "./operations.js";
import type { ReaderOptions } from "./reader.js";
import type { Signer } from "./signer.js";

/** Windows has no permission bits, and cannot sync a folder. */
const POSIX = process.platform !== "win32";

async function parseFile<T>(path: string, read: (text: string) => T | Promise<T>): Promise<T> {
  const text = await readFile(path, "utf8");
  try {
    return await read(text.replace(/^\uFEFF/, ""));
  } catch (cause) {
    throw new InputError(`${path}: ${toError(cause).message}`, { cause });
  }
}

/** Loads a key file, as `quayside key new` writes them. It refuses one that other users can open. */
export async function readKeyFile(path: string): Promise<SigningKey> {
  const mode = (await stat(path)).mode & 0o777;
  if (POSIX && mode & 0o077) {
    throw new InputError(`key file ${path} is open to other users (mode ${mode.toString(8)}); run chmod 600 on it`);
  }
  return parseFile(path, importKey);
}

/** Makes a new key and saves it, for its owner alone. It never replaces a file, since that could lose money. */
export async function createKeyFile(path: string): Promise<SigningKey> {
  const pem = await generatePem();
  const file = await open(path, "wx", 0o600);
  try {
    await file.writeFile(pem);
    await file.sync();
  } catch (error) {
    await rm(path);
    throw error;
  } finally {
    await file.close();
  }
  if (POSIX) {
    const folder = await open(dirname(path));
    await folder.sync().finally(() => folder.close());
  }
  return importKey(pem);
}

function addresses(table: Record<string, unknown>, role: string): string[] {
  const list = table[role] ?? [];
  if (!Array.isArray(list) || !list.every((address) => typeof address === "string")) {
    throw new Error(`${role} must be a list of addresses`);
  }
  return list;
}

/** Returns ways to reach nodes that also trust the cluster's own certificate authority, if it has one. */
async function trusting(caFile: string): Promise<Pick<ReaderOptions, "fetch" | "openSocket">> {
  // Undici has the same interfaces as the globals, declared again. It is slow to load, so that waits until it is needed.
  const socketsBy = (dispatcher?: Dispatcher) => async (url: string) =>
    new (await import("undici")).WebSocket(url, { dispatcher }) as unknown as WebSocket;
  if (!existsSync(caFile)) {
    return { openSocket: socketsBy() };
  }
  const undici = await import("undici");
  const dispatcher = new undici.Agent({ connect: { ca: [...rootCertificates, await readFile(caFile, "utf8")] } });
  const fetchBy: typeof undici.fetch = (url, init) => undici.fetch(url, { ...init, dispatcher });
  return { fetch: fetchBy as unknown as typeof fetch, openSocket: socketsBy(dispatcher) };
}

async function readNetwork(path: string) {
  const file = (await stat(path)).isDirectory() ? join(path, "network.toml") : path;
  const nodes = await parseFile(file, (text) => {
    const table = parse(text);
    checkNames("its settings", table, ["ledger", "sequencers", "verifiers", "gateways", "relays", "names"]);
    return {
      sequencers: addresses(table, "sequencers"),
      gateways: addresses(table, "gateways"),
      relays: addresses(table, "relays"),
      verifiers: addresses(table, "verifiers"),
    };
  });
  return { file, nodes: { ...nodes, ...(await trusting(join(dirname(file), "ca.pem"))) } };
}

/** Returns a `Client.canceller` for the cluster that a network.toml, or its folder, describes. It needs no verifier. */
export async function openCanceller(
  path: string,
  key: SigningKey,
  options: CallOptions & { account?: Whole; chainId?: string } = {},
): Promise<Signer> {
  return Client.canceller(key, { ...options, ...(await readNetwork(path)).nodes });
}

/** Connects to the cluster that a network.toml, or its folder, describes, and checks it against the genesis there. */
export async function openNetwork(path: string, options: CallOptions = {}): Promise<Client> {
  const { file, nodes } = await readNetwork(path);
  const genesisFile = join(dirname(file), "genesis.json");
  const genesis = await parseFile<unknown>(genesisFile, JSON.parse);
  return Client.connect({
    ...options,
    ...nodes,
    checkChain({ chainId, genesisJson }) {
      if (!isDeepStrictEqual(genesis, JSON.parse(genesisJson))) {
        throw new OtherChainError(`the verifiers in ${file} serve chain ${chainId}, which is not ${genesisFile}'s`);
      }
    },
  });
}
