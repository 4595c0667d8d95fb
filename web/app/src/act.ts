/**
 * Signs what the user has confirmed, once.
 *
 * The signed bytes are on the phone's disk before any node sees them, and only those bytes are ever sent again.
 * They carry one nonce, so they run once at most. They also carry a last block, so that one which never arrives
 * has a known end. follow.ts takes them from there.
 */
import {
  type Client,
  DeadlineError,
  type Operation,
  RestoredError,
  sequencer,
  signTransaction,
  type verifier,
} from "@tidewell/quayside";
import { type HeldKey, signerOf } from "./keys.js";
import { type Action, advance, change, changeDevice, type Intent, inTurn, load } from "./store.js";

/** How long a payment may take to reach the ledger. */
export const LIFE_MS = 600_000;
/** An order gets the chain's `inbox_blocks`, a minute. With short blocks that would not outlast a slow call. */
const LEAST_ORDER_LIFE_MS = 20_000;
/** For this long, an equal payment, order or withdrawal is taken for a mistake. */
const TWIN_MS = 3_600_000;

/** The same money was sent a moment ago, and the user has not said that this is another. */
export class TwinError extends Error {
  constructor(readonly twin: Action) {
    super("you have just sent the same amount");
  }
}

export const isUnderWay = ({ stage }: Action) => stage === "sending" || stage === "accepted";

/** The first outcome that kept a posted action from doing all that it asked. */
export const failureOf = ({ posted }: Action) => posted?.operations.find(({ outcome }) => outcome !== "ok")?.outcome;

export const mayHaveRun = (action: Action) =>
  action.stage !== "dropped" && action.stage !== "undone" && [undefined, "cut_short"].includes(failureOf(action));

export const isPayment = (op: Operation) => op.kind === "transfer" || op.kind === "earmark";

/** What two equal movements of money share. */
function likeness([op]: Operation[]): string | undefined {
  if (op && isPayment(op)) {
    return `pay ${op.amount} of ${op.asset} to ${op.account}`;
  }
  if (op?.kind === "release_earmark") {
    return `release ${op.amount} of ${op.payer}’s ${op.reference}`;
  }
  if (op?.kind === "place_order") {
    // A market order's worst price moves with the book.
    return `${op.side} ${op.lots} in ${op.market} at ${op.timeInForce === "ioc" ? "market" : op.price}`;
  }
  return op?.kind === "withdraw" ? `withdraw ${op.amount} of ${op.asset}` : undefined;
}

/** Whether a block is so new that a repeat of what it holds is questioned. A phone's clock can jump, so blocks count. */
export const isRecent = (client: Client, height: bigint) =>
  (client.verifiedHeight - height) * client.chain.blockTimeMs < TWIN_MS;

const referenceIn = ([op]: Operation[]) => (op && isPayment(op) ? op.reference : undefined);

/** The payment to an account under one of these references that is not yet posted, so that no verifier knows of it. */
export const beingPaid = (actions: Action[], payee: bigint, references: string[]) =>
  actions.find(
    (action) =>
      isUnderWay(action) &&
      action.operations.some(
        (op) => isPayment(op) && BigInt(op.account) === payee && references.includes(op.reference ?? ""),
      ),
  );

/** A release that has been posted is a payment too, which one with no invoice number may repeat. */
function likenessAsPayment({ posted }: Action): string | undefined {
  const { kind, earmark, amount = 0n } = posted?.operations[0] ?? {};
  return kind === "release_earmark" && earmark && earmark.payer === posted?.account
    ? likeness([{ kind: "transfer", account: earmark.payee, asset: earmark.asset, amount }])
    : undefined;
}

/** The newest action that these operations seem to repeat. The chain itself tells two invoices apart. */
function twinOf(client: Client, actions: Action[], operations: Operation[]): Action | undefined {
  const [like, reference] = [likeness(operations), referenceIn(operations)];
  return actions.find(
    (other) =>
      like !== undefined &&
      (likeness(other.operations) === like || (reference === undefined && likenessAsPayment(other) === like)) &&
      (reference === undefined ||
        [undefined, isUnderWay(other) && reference].includes(referenceIn(other.operations))) &&
      mayHaveRun(other) &&
      (isUnderWay(other) || isRecent(client, other.posted?.height ?? other.lastBlock)),
  );
}

const onlyCancels = (operations: Operation[]) =>
  operations.every(({ kind }) => kind === "cancel" || kind === "cancel_all");

class HeldUpError extends Error {}
class SignedError extends Error {}

/** The sequencers must have the earlier actions first, or the next would take a nonce of theirs. */
async function offerUnsent(client: Client, key: HeldKey, actions: Action[]): Promise<void> {
  const unsent = actions.filter(({ stage, signingId }) => stage === "sending" && signingId === client.chain.signingId);
  for (const earlier of unsent.reverse()) {
    const refusal = await offer(client, earlier, key);
    if (refusal?.retryAfterMs && refusal.code !== sequencer.Refusal_Code.SEQUENCE_GAP) {
      throw new HeldUpError(`“${earlier.title}” is still waiting to be accepted: ${refusal.message}`);
    }
  }
}

/** The key's next nonce. A cancel is saved even offline or in a queue, under the one that the phone expects. */
async function nonceFor(client: Client, key: HeldKey, entry: verifier.Key, actions: Action[], operations: Operation[]) {
  try {
    await offerUnsent(client, key, actions);
    return await client.nextSequence(entry.index);
  } catch (error) {
    if (!((error instanceof DeadlineError || error instanceof HeldUpError) && onlyCancels(operations))) {
      throw error;
    }
    const { signingId } = client.chain;
    const next = actions
      .filter((one) => one.key === entry.index && one.signingId === signingId && (isUnderWay(one) || one.posted))
      .reduce((least, { sequence }) => (sequence < least ? least : sequence + 1n), entry.nextSequence);
    return { next, signingId };
  }
}

/** A cancel is never too late, so it need not wait for a verifier. */
async function lastBlockFor(client: Client, operations: Operation[]): Promise<bigint> {
  if (onlyCancels(operations)) {
    return 0n;
  }
  const { position, freshness } = await client.references(0, []);
  const now = (position?.height ?? 0n) + (freshness?.blocksBehind ?? 0n);
  const { limits } = JSON.parse(client.chain.genesisJson) as { limits: { inbox_blocks: number } };
  const trades = operations.some(({ kind }) => kind === "place_order" || kind === "replace");
  const blocksIn = (ms: number) => Math.ceil(ms / Number(client.chain.blockTimeMs));
  return now + BigInt(trades ? Math.max(limits.inbox_blocks, blocksIn(LEAST_ORDER_LIFE_MS)) : blocksIn(LIFE_MS));
}

/** Offers an action's bytes, and notes the answer. It returns any refusal. */
export async function offer(client: Client, action: Action, key?: HeldKey): Promise<sequencer.Refusal | undefined> {
  const { status, refusal } = await client.submit(action.bytes, action.signingId, { key: key && signerOf(key) });
  const taken = status === sequencer.Receipt_Status.ACCEPTED || status === sequencer.Receipt_Status.POSTED;
  const stage = taken ? "accepted" : action.stage;
  if (stage !== action.stage || refusal?.message !== action.refusal) {
    await advance(action, { stage, refusal: refusal?.message });
  }
  return refusal;
}

export interface ActOptions {
  /** The id of the twin that the user has been shown. */
  besides?: string;
  /** It is a cancel from the disk. Nobody would see an error, so it stays there until it is signed. */
  again?: boolean;
}

/**
 * Signs and saves an intent. If it throws, nothing was saved, and so nothing will be sent.
 * Signing waits for other tabs and for the nodes, so a cancel is on the disk before that.
 */
export async function act(client: Client, key: HeldKey, entry: verifier.Key, intent: Intent, options?: ActOptions) {
  if (!onlyCancels(intent.operations)) {
    return sign(client, key, entry, intent, options);
  }
  const note = (...own: Intent[]) =>
    changeDevice(({ cancels = [] }) => ({ cancels: [...cancels.filter(({ id }) => id !== intent.id), ...own] }));
  if (!options?.again) {
    await note(intent);
  }
  try {
    await sign(client, key, entry, intent, options);
  } catch (error) {
    if (!options?.again || error instanceof SignedError) {
      await note();
    }
    throw error;
  }
  await note();
}

function sign(client: Client, key: HeldKey, entry: verifier.Key, intent: Intent, options?: ActOptions): Promise<void> {
  return inTurn(async () => {
    const { actions } = await load();
    if (actions.some(({ id }) => id === intent.id)) {
      return;
    }
    const { operations } = intent;
    const twin = twinOf(client, actions, operations);
    if (twin && twin.id !== options?.besides) {
      throw new TwinError(twin);
    }
    const [lastBlock, { next: sequence, signingId }] = await Promise.all([
      lastBlockFor(client, operations),
      nonceFor(client, key, entry, actions, operations),
    ]);
    if (signingId !== client.chain.signingId) {
      throw new RestoredError(signingId, client.chain.signingId);
    }
    const place = { key: entry.index, sequence, lastBlock };
    const signed = await signTransaction(signerOf(key), { ...place, chainId: signingId, domain: "T", operations });
    if (actions.some(({ transactionId }) => transactionId === signed.id)) {
      throw new SignedError("the very same is on its way already");
    }
    await change("actions", intent.id, () => ({
      ...intent,
      ...place,
      revision: 0,
      serial: (actions[0]?.serial ?? 0) + 1,
      madeMs: Date.now(),
      signingId,
      publicKey: key.publicKey,
      transactionId: signed.id,
      bytes: signed.bytes,
      stage: "sending",
    }));
  });
}
