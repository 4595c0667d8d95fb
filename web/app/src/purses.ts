/** Finds what the fast withdrawals of phones that are gone have left in their purses, or are yet to pay there. */
import { type Client, isDropped, type verifier, withdraw } from "@tidewell/quayside";
import type { Purse, Spare } from "./keys.js";
import { ledgerAccount } from "./ledger.js";
import type { Session } from "./session.js";
import { hasHad, liveKey } from "./standing.js";
import { change, load } from "./store.js";

/** How many of a phone's last transactions are searched. An earlier withdrawal shows once it is in the purse. */
const SEARCHED = 256n;

/** A paper's purses, for every key that may be a phone's. */
export const pursesOf = (paper: Spare, { keys }: verifier.GetAccountResponse) =>
  Promise.all(keys.filter((key) => !key.tradeOnly && !key.openedAccount).map((key) => paper.purse(key.publicKey)));

/**
 * Whether the user may say where a purse's money goes. It must be this account's: release 0.4.0 did not note whose an
 * inherited one was, but its phone's key shows that. A phone that still has the account sends its own money on.
 */
export const isAbandoned = ({ state }: Session, { account, phone }: Purse) =>
  account === undefined && hasHad(state, phone) && !liveKey(state, phone);

/** A fast withdrawal that another phone made. */
export interface Orphan {
  posted: verifier.Transaction;
  payout: verifier.Payout;
  publicKey: string;
}

/** The withdrawals to these purses that were not final a batch ago. */
export async function recentWithdrawals({ client, state, status }: Session, purses: Purse[]): Promise<Orphan[]> {
  const found: Orphan[] = [];
  const search = async ({ index: key, nextSequence, publicKey }: verifier.Key) => {
    for (let back = 1n; back <= nextSequence && back <= SEARCHED; back++) {
      const { transaction: posted } = await client.transaction({ key, sequence: nextSequence - back });
      const payout = posted?.operations[0]?.withdrawal;
      if (payout && purses.some((purse) => purse.publicKey === payout.to)) {
        found.push({ posted, payout, publicKey });
      } else if (!posted || posted.batch < status.agreedBatch) {
        return;
      }
    }
  };
  const phones = state.keys.filter(({ publicKey }) => purses.some(({ phone }) => phone === publicKey));
  await Promise.all(
    phones.map((key) =>
      search(key).catch((error: unknown) => {
        if (!isDropped(error)) {
          throw error;
        }
      }),
    ),
  );
  return found;
}

/** Which withdrawals are neither sold nor paid, and which purses have money. In this order, none is missed between. */
export async function lookInto(client: Client, purses: Purse[], withdrawals: Orphan[]) {
  const { signingId } = client;
  const told = await Promise.all(withdrawals.map(({ payout }) => client.withdrawal(payout.number, { signingId })));
  const all = purses.map(async (purse) => ({ purse, ...(await ledgerAccount(client, purse.publicKey)) }));
  return {
    unpaid: withdrawals.filter((_, i) => !told[i]?.sale && !told[i]?.paid),
    filled: (await Promise.all(all)).filter(({ balance, fee }) => balance > fee),
  };
}

/** Gives it a receipt here, and returns that one's id. fast.ts then carries it to the address like any other. */
export async function adopt(client: Client, { posted, payout, publicKey }: Orphan, to: string): Promise<string> {
  const { id, key, sequence, lastBlock } = posted;
  const { actions } = await load();
  await change(
    "actions",
    id,
    (old) =>
      old ?? {
        id,
        title: `Withdraw ${client.catalog.formatAmount(payout.asset, payout.amount)}, fast`,
        operations: [withdraw(payout.to, { asset: payout.asset, units: payout.amount })],
        fast: { to, maxFee: 0n },
        revision: 0,
        serial: (actions[0]?.serial ?? 0) + 1,
        madeMs: Date.now(),
        signingId: client.chain.signingId,
        publicKey,
        key,
        sequence,
        lastBlock,
        transactionId: id,
        bytes: new Uint8Array(),
        stage: "posted",
        posted,
      },
  );
  return id;
}
