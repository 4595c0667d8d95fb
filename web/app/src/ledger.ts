/** The little of the base ledger that a purse needs: its balance, and a send. */
import { concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import { base64 } from "@scure/base";
import { type Client, DeadlineError } from "@tidewell/quayside";
import { type HeldKey, signerOf } from "./keys.js";
import { settings } from "./settings.js";

const SEND = 1;
const PATIENCE_MS = 5000;

interface Answer {
  height?: string;
  balances?: string[];
  nextSequence?: string;
  refusals?: { message: string }[];
}

async function post<T>(node: string, method: string, request: object): Promise<T> {
  const response = await fetch(`${node}/quayside.v1.LedgerService/${method}`, {
    method: "POST",
    headers: { "Content-Type": "application/json" },
    body: JSON.stringify(request),
    signal: AbortSignal.timeout(PATIENCE_MS),
  });
  if (!response.ok) {
    throw new Error(`${node} answered with status ${response.status}`);
  }
  return (await response.json()) as T;
}

/**
 * Calls every node, since they pass no transaction on. It returns what `read` makes of the answers, once more nodes
 * have said that than may lie. An answer from the past does not count.
 */
function call<R extends object>(
  client: Client,
  method: string,
  request: object,
  read: (answer: Answer, fee: bigint) => R,
): Promise<R> {
  const floor = client.verifiedHeight;
  const nodes = [...new Set(settings.ledger)];
  const { validators } = JSON.parse(client.chain.genesisJson) as { validators: unknown[] };
  const needed = Math.min(nodes.length, Math.ceil(Math.max(nodes.length, validators.length) / 3));
  const given: string[] = [];
  const answers = nodes.map(async (node) => {
    // Unlike other nodes, a ledger node names its history and its fee only here.
    const { signingId, ledgerFee } = await post<{ signingId?: string; ledgerFee?: string }>(node, "GetCursors", {});
    const answer = await post<Answer>(node, method, request);
    if (signingId !== base64.encode(hexToBytes(client.chain.signingId)) || BigInt(answer.height ?? 0) < floor) {
      throw new Error(`${node} is not up to date`);
    }
    const result = read(answer, BigInt(ledgerFee ?? 0));
    const said = Object.values(result).join();
    given.push(said);
    if (given.filter((other) => other === said).length < needed) {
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
