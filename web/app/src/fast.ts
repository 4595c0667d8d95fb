/**
 * A fast withdrawal after it is posted. Only the key of the address that a withdrawal pays can sell it, so it pays a
 * purse of this phone's. The purse sells it, and sends the price on to the user's address. Each step is safe to repeat.
 */
import { type Client, DeadlineError, UnsoldError } from "@tidewell/quayside";
import { type HeldKey, signerOf } from "./keys.js";
import { ledgerAccount, signSend, submitSend } from "./ledger.js";
import { type Action, advance, type Device, type Fast, inTurn, load } from "./store.js";

export const withdrawalOf = ({ posted }: Action) => posted?.operations[0]?.withdrawal;

export async function carryFast(client: Client, device: Device, action: Action): Promise<void> {
  const { fast } = action;
  const payout = withdrawalOf(action);
  const purse = device.purses.find(({ publicKey }) => publicKey === payout?.to);
  if (!fast || !payout || !purse) {
    return;
  }
  if (fast.send) {
    const { next, balance, fee } = await ledgerAccount(client, purse.publicKey);
    if (next > fast.send.sequence) {
      await advance(action, { fast: { ...fast, delivered: true } });
    } else if (balance >= fast.send.amount && balance < fast.send.amount + fee) {
      // The ledger's fee has risen. A smaller send takes the same nonce.
      await advance(action, { fast: { ...fast, send: undefined } });
    } else {
      await submitSend(client, fast.send.bytes);
    }
    return;
  }
  if (fast.price !== undefined || action.paid) {
    return signOnward(client, purse, action, fast, fast.price ?? payout.amount);
  }
  const { signingId } = action;
  const { sale, paid } = await client.withdrawal(payout.number, { signingId });
  if (sale ?? paid) {
    await advance(action, { paid, fast: { ...fast, price: sale?.price } });
  } else if (fast.offering) {
    const maxFee = { asset: payout.asset, units: fast.maxFee };
    const sold =
      action.stage !== "final"
        ? await client
            .sellWithdrawal(signerOf(purse), payout.number, { maxFee, signingId, timeoutMs: Infinity })
            .catch(unsold)
        : undefined;
    await advance(action, { fast: { ...fast, price: sold?.price, offering: false } });
  }
}

/** A lost connection is no refusal, so the offer is then made again. */
function unsold(error: unknown): undefined {
  if (!(error instanceof UnsoldError) || error.cause instanceof DeadlineError) {
    throw error;
  }
}

/** Signs and saves the send of what has arrived. One send at a time has the purse's nonce. */
function signOnward(client: Client, purse: HeldKey, action: Action, fast: Fast, arrived: bigint): Promise<void> {
  return inTurn(async () => {
    const holdsNonce = (other: Action) =>
      other.fast?.send && (!other.fast.delivered || other.signingId !== client.chain.signingId);
    const stored = await load();
    const actions = [...stored.actions, ...stored.errands].filter((one) => withdrawalOf(one)?.to === purse.publicKey);
    if (actions.some(holdsNonce)) {
      return;
    }
    const { balance, next, fee } = await ledgerAccount(client, purse.publicKey);
    const sentAt = (sequence: bigint) => (other: Action) => other.fast?.send?.sequence === sequence;
    const amount = (balance < arrived ? balance : arrived) - fee;
    if (amount <= 0n && arrived > fee && next > 0n && !actions.some(sentAt(next - 1n))) {
      await advance(action, { fast: { ...fast, delivered: true } }); // another phone has emptied the purse
    } else if (amount > 0n && !actions.some(sentAt(next))) {
      const bytes = await signSend(client, purse, next, fast.to, amount);
      await advance(action, { fast: { ...fast, send: { sequence: next, amount, bytes } } });
    }
  });
}

/** Keeps a send only if the restored ledger has it. Anything before it is read from the chain again. */
export async function fastAfterRestore(client: Client, action: Action): Promise<Fast | undefined> {
  const { fast } = action;
  const purse = withdrawalOf(action)?.to;
  if (fast?.send && purse && (await ledgerAccount(client, purse)).next > fast.send.sequence) {
    return fast;
  }
  return fast && { to: fast.to, maxFee: fast.maxFee };
}
