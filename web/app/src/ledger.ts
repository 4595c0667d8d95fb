/** The little of the base ledger that a purse needs: its balance, and a send. */
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, hexToBytes, randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { base64 } from "@scure/base";
import { type Client, DeadlineError } from "@tidewell/quayside";
import { type HeldKey, isSignedBy, signerOf } from "./keys.js";
import { settings } from "./settings.js";

const SEND = 1;
const PATIENCE_MS = 5000;
const SIGNED = /^([0-9a-f]{64})([0-9a-f]{128})$/;

interface Cursors {
  signingId?: string;
  ledgerFee?: string;
}

interface Answer {
  height?: string;
  balances?: string[];
  nextSequence?: string;
  refusals?: { message: string }[];
}

/** Returns an answer, and the key that signed it, if any did. One node may be listed under two names. */
async function post<T>(client: Client, node: string, method: string, request: object): Promise<[T, string?]> {
  const [challenge, body] = [bytesToHex(randomBytes(16)), JSON.stringify(request)];
  const signal = AbortSignal.timeout(PATIENCE_MS);
  const ask = (headers: Record<string, string>) =>
    fetch(`${node}/quayside.v1.LedgerService/${method}`, {
      method: "POST",
      headers: { "Content-Type": "application/json", ...headers },
      body,
      signal,
    });
  // A browser may not send that header to a node of an earlier release.
  const response = await ask({ "Quayside-Challenge": challenge }).catch(() => ask({}));
  if (!response.ok) {
    throw new Error(`${node} answered with status ${response.status}`);
  }
  const text = await response.text();
  const answer = JSON.parse(text) as T;
  const [, key, signature] = SIGNED.exec(response.headers.get("Quayside-Answer") ?? "") ?? [];
  const message = concatBytes(
    utf8ToBytes("quayside/answer/1"),
    hexToBytes(settings.chainId),
    sha256(utf8ToBytes(body)),
    sha256(utf8ToBytes(text)),
    utf8ToBytes(`application/json ${method} ${challenge}`),
  );
  return key && signature && (await isSignedBy(key, message, signature)) ? [answer, key] : [answer];
}

/**
 * Calls every node, since they pass no transaction on. It returns what `read` makes of the answers, once more
 * validators have signed that than may lie, or a quorum of nodes has said it. An answer from the past does not count.
 */
function call<R extends object>(
  client: Client,
  method: string,
  request: object,
  read: (answer: Answer, fee: bigint) => R,
): Promise<R> {
  const floor = client.verifiedHeight;
  const nodes = [...new Set(settings.ledger)];
  const { validators } = JSON.parse(client.chain.genesisJson) as { validators: string[] };
  const needed = Math.ceil(validators.length / 3);
  // Under earlier rules honest nodes may sign nothing, and a short list of those must still bear a fault.
  const enough = client.chain.rulesEdition < 3 ? Math.max(needed, nodes.length - needed + 1) : nodes.length;
  const quorum = Math.min(nodes.length, enough, Math.floor((2 * Math.max(nodes.length, validators.length)) / 3) + 1);
  const given = new Map<string, (string | undefined)[]>();
  const answers = nodes.map(async (node) => {
    // Unlike other nodes, a ledger node names its history and its fee only here.
    const [{ signingId, ledgerFee }, first] = await post<Cursors>(client, node, "GetCursors", {});
    const [answer, signer] = await post<Answer>(client, node, method, request);
    if (signingId !== base64.encode(hexToBytes(client.chain.signingId)) || BigInt(answer.height ?? 0) < floor) {
      throw new Error(`${node} is not up to date`);
    }
    const result = read(answer, BigInt(ledgerFee ?? 0));
    const said = Object.values(result).join();
    const signers = [...(given.get(said) ?? []), signer === first ? signer : undefined];
    given.set(said, signers);
    if (validators.filter((key) => signers.includes(key)).length < needed && signers.length < quorum) {
      throw new Error(`too few nodes agree with ${node}`);
    }
    return result;
  });
  return Promise.any(answers).catch((cause: unknown) => {
    throw new DeadlineError(`fewer than ${needed} ledger nodes gave the same answer`, { cause });
  });
}

export type LedgerAccount = Record<"balance" | "next" | "fee", bigint>;

/** What an address has of asset 0, its next nonce, and what a send costs now. */
export function ledgerAccount(client: Client, address: string): Promise<LedgerAccount> {
  const request = { address: base64.encode(hexToBytes(address)) };
  return call(client, "GetAccount", request, (told, fee) => ({
    balance: BigInt(told.balances?.[0] ?? 0),
    next: BigInt(told.nextSequence ?? 0),
    fee,
  }));
}

function u64(value: bigint): Uint8Array {
  const view = new DataView(new ArrayBuffer(8));
  view.setBigUint64(0, value, true);
  return new Uint8Array(view.buffer);
}

/** Signs a send of asset 0. */
export async function signSend(client: Client, from: HeldKey, sequence: bigint, to: string, amount: bigint) {
  const head = concatBytes(Uint8Array.of(SEND), hexToBytes(from.publicKey));
  const body = concatBytes(head, u64(sequence), hexToBytes(to), Uint8Array.of(0), u64(amount));
  const message = new Uint8Array(["L".charCodeAt(0), ...hexToBytes(client.chain.signingId), ...body]);
  return concatBytes(body, await signerOf(from).sign(message));
}

/** Offers a signed send, and returns the words of any refusal. Offering it again is always safe. */
export async function submitSend(client: Client, bytes: Uint8Array): Promise<string | undefined> {
  const request = { transactions: [base64.encode(bytes)] };
  const [words] = await call(client, "Submit", request, (told) => [told.refusals?.[0]?.message]);
  return words;
}
