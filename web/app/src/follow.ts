/** Carries saved actions to their end. Only a verifier's answer settles one: a sequencer's refusal proves nothing. */
import { type Client, isDropped, isNotFound } from "@tidewell/quayside";
import { isRecent, isUnderWay, offer } from "./act.js";
import { carryFast, fastAfterRestore, withdrawalOf } from "./fast.js";
import { type Action, advance, change, type Device, type Stored } from "./store.js";

/** Older ones that have ended are forgotten. The statement has them all. */
const KEPT_ACTIONS = 200;

export const awaitsPayout = (action: Action) =>
  withdrawalOf(action) !== undefined && !(action.fast ? action.fast.delivered : action.paid);

/** Whether a later action waits for this one to use up its nonce, which it does even when it has expired. */
const isNeeded = ({ key, signingId, sequence }: Action, actions: Action[]) =>
  actions.some(
    (other) => isUnderWay(other) && other.key === key && other.signingId === signingId && other.sequence > sequence,
  );

/** Finds out what became of an action's nonce. With no result, it is unused and the action can still run. */
async function fateOf(
  client: Client,
  action: Action,
  needed = false,
): Promise<Pick<Action, "stage" | "posted"> | undefined> {
  const { key, position } = await client.key(action.key);
  if (key?.publicKey !== action.publicKey) {
    return { stage: "dropped" };
  }
  if (key.nextSequence <= action.sequence) {
    const late = action.lastBlock > 0n && (position?.height ?? 0n) >= action.lastBlock;
    return (late && !needed) || key.revoked ? { stage: "dropped" } : undefined;
  }
  try {
    const { transaction } = await client.transaction({ key: action.key, sequence: action.sequence });
    return transaction?.id === action.transactionId ? { stage: "posted", posted: transaction } : { stage: "dropped" };
  } catch (error) {
    if (isDropped(error)) {
      return { stage: "unknown" };
    }
    throw error;
  }
}

/** Judges an action of an earlier history anew. If it is not in this one, it never will be. */
async function afterRestore(client: Client, action: Action): Promise<void> {
  if ((await client.references(0, [])).freshness?.stale) {
    return; // a verifier that is still replaying has not come to it yet
  }
  const fate = await fateOf(client, action).catch((error: unknown) => {
    if (isNotFound(error)) {
      return undefined;
    }
    throw error;
  });
  const lost = action.stage === "dropped" ? "dropped" : "undone";
  await advance(action, {
    signingId: client.chain.signingId,
    stage: fate && fate.stage !== "dropped" ? fate.stage : lost,
    posted: fate?.posted,
    paid: false,
    fast: await fastAfterRestore(client, action),
  });
}

const signerFor = ({ phone, spare, successor }: Device, { publicKey }: Action) =>
  [phone, spare, successor].find((key) => key?.publicKey === publicKey);

async function carry(
  client: Client,
  device: Device,
  action: Action,
  agreedBatch: bigint,
  needed: boolean,
): Promise<void> {
  if (action.signingId !== client.chain.signingId) {
    return afterRestore(client, action);
  }
  if (isUnderWay(action)) {
    // Either half must go on while the other's nodes are out of reach.
    const settle = async () => {
      const fate = await fateOf(client, action, needed);
      if (fate) {
        await change("actions", action.id, (old) =>
          old && isUnderWay(old) ? { ...old, ...fate, revision: old.revision + 1 } : old,
        );
      }
    };
    await Promise.all([
      once(`offer ${action.id}`, () => offer(client, action, signerFor(device, action))),
      once(`settle ${action.id}`, settle),
    ]);
  } else if (action.stage === "unknown" && isRecent(client, action.lastBlock)) {
    // A verifier that has it may only have been down, or refilling its history.
    const fate = await fateOf(client, action);
    if (fate?.stage === "posted") {
      await advance(action, fate);
    }
  } else if (action.stage === "posted" && action.posted && action.posted.batch <= agreedBatch) {
    await advance(action, { stage: "final" });
  } else if (awaitsPayout(action) && action.fast) {
    await once(`sell ${action.id}`, () => carryFast(client, device, action));
  } else if (awaitsPayout(action) && action.stage === "final") {
    const { paid } = await client.withdrawal(withdrawalOf(action)?.number ?? 0n, { signingId: action.signingId });
    if (paid) {
      await advance(action, { paid });
    }
  }
}

const running = new Set<string>();

/** Runs work, unless this tab is still at the work of that name. */
export async function once(name: string, work: () => Promise<unknown>): Promise<void> {
  if (!running.has(name)) {
    running.add(name);
    await work().finally(() => running.delete(name));
  }
}

/** Takes each action one step further. It is safe in any number of tabs at once. */
export async function follow(client: Client, { device, actions, errands }: Required<Stored>, agreedBatch: bigint) {
  const step = (action: Action, forgotten: boolean) =>
    forgotten && !isUnderWay(action) && !awaitsPayout(action)
      ? change("actions", action.id, () => undefined)
      : carry(client, device, action, agreedBatch, isNeeded(action, actions));
  await Promise.all([
    ...actions.map((action, age) => step(action, age >= KEPT_ACTIONS)),
    ...errands.map((action) => step(action, true)),
  ]);
}
