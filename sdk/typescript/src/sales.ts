/** Fast withdrawals: the payee sells its withdrawal to a provider. See docs/users/fast-withdrawals.md. */
import { Code, ConnectError } from "@connectrpc/connect";
import { concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import { plainHex } from "./address.js";
import type { Amount } from "./catalog.js";
import { type CallOptions, sleep, toError } from "./deadline.js";
import { whole } from "./encoding.js";
import { InputError, OpenSaleError, RestoredError, UnsoldError } from "./errors.js";
import type {
  GetWithdrawalResponse,
  OfferSaleResponse,
  Payout,
  Sale,
  WithdrawalQuote,
} from "./gen/quayside/v1/verifier_pb.js";
import type { SigningKey } from "./keys.js";
import { checkNames } from "./names.js";
import type { Whole } from "./operations.js";
import type { Reader } from "./reader.js";

export interface SellOptions extends CallOptions {
  /** The highest fee to accept, in the withdrawal's asset. */
  maxFee: Amount;
  /** Sees each new price before it is signed. It refuses one by returning `false` or throwing. */
  approve?: (quote: WithdrawalQuote) => unknown;
}

export interface UnsignedSale {
  /** The chain's signing id, as in `reader.chain.signingId`. */
  chainId: string;
  number: Whole;
  asset: number;
  amount: Whole;
  price: Whole;
  lastBlock: Whole;
}

const SALE_TAG = 0xfc;
/** A sale is offered at up to three prices in turn. Each gets this many blocks or this long, whichever is longer. */
const TURNS = 3;
const TURN_BLOCKS = 5;
const TURN_MS = 3000;
/** How many blocks a verifier may lag and still be current. */
const CURRENT_WITHIN = 3n;

function littleEndian(name: string, value: Whole, bytes = 8): Uint8Array {
  const view = new DataView(new ArrayBuffer(8));
  view.setBigUint64(0, whole(name, value, 8 * bytes), true);
  return new Uint8Array(view.buffer, 0, bytes);
}

/** Returns a sale as verifiers and the ledger take it. Whoever has these bytes may buy the withdrawal at that price. */
export async function signSale(payee: SigningKey, sale: UnsignedSale): Promise<Uint8Array> {
  checkNames("the sale", sale, ["chainId", "number", "asset", "amount", "price", "lastBlock"]);
  const terms = concatBytes(
    littleEndian("number", sale.number),
    hexToBytes(plainHex(payee.publicKey, "publicKey")),
    littleEndian("asset", sale.asset, 4),
    littleEndian("amount", sale.amount),
    littleEndian("price", sale.price),
    littleEndian("lastBlock", sale.lastBlock),
  );
  const head = ["L".charCodeAt(0), ...hexToBytes(sale.chainId), SALE_TAG];
  return concatBytes(terms, await payee.sign(new Uint8Array([...head, ...terms])));
}

/** Returns a limit on the fee of a withdrawal, in units. */
export function feeLimit(maxFee: Amount | undefined, asset: number): bigint {
  if (maxFee?.asset !== asset) {
    throw new InputError("maxFee must be an amount of the withdrawal's asset, as from catalog.parseAmount");
  }
  return whole("maxFee", maxFee.units);
}

/** Whether an error already says what has become of a withdrawal. A restore may have undone it. */
export function tellsFate(error: unknown): error is Error {
  return error instanceof UnsoldError || error instanceof OpenSaleError || error instanceof RestoredError;
}

/** Returns the sale of a withdrawal that is sold or paid. */
export function saleOfSettled(number: bigint, { sale, saleUnknown }: GetWithdrawalResponse): Sale {
  if (sale) {
    return sale;
  }
  throw saleUnknown
    ? new ConnectError(
        "the ledger has paid it, and no verifier's history says whether it was sold first",
        Code.OutOfRange,
      )
    : new UnsoldError(number, new Error("the ledger has paid it in full already"));
}

/**
 * Offers the best price, then a middling one and then the worst within the limit, since a quote binds nobody.
 * All have one last block, and it waits for that, so that what it calls unsold stays unsold.
 */
export async function sell(
  reader: Reader,
  offer: (sale: Uint8Array) => Promise<OfferSaleResponse>,
  payee: SigningKey,
  { number, asset, amount }: Payout,
  { maxFee, approve, signal }: SellOptions & { signal: AbortSignal },
): Promise<Sale> {
  const call = { signal, timeoutMs: Infinity };
  const blockMs = Number(reader.chain.blockTimeMs);
  const turnBlocks = BigInt(Math.max(TURN_BLOCKS, Math.floor(TURN_MS / blockMs)));
  let price = 0n;
  const reprice = async (turn: number) => {
    const quotes = await reader.quoteWithdrawal({ asset, units: amount }, { ...call, maxFee });
    const quote = quotes[(turn * (quotes.length - 1) + 1) >> 1] ?? quotes[0];
    if (quote.price !== price) {
      await seekApproval(approve, quote);
    }
    price = quote.price;
  };
  try {
    await reprice(0);
    await reader.escrow(call); // for the height after the approval, which may have taken long
  } catch (error) {
    if (tellsFate(error)) {
      throw error;
    }
    const state = await outwait(reader, number, BigInt(TURNS) * turnBlocks, signal);
    if (state.sale || state.paid) {
      return saleOfSettled(number, state);
    }
    throw new UnsoldError(number, toError(error));
  }
  const start = reader.verifiedHeight;
  const lastBlock = start + BigInt(TURNS) * turnBlocks;
  const offerUntil = async (height: bigint) => {
    const sale = await signSale(payee, { chainId: reader.chain.signingId, number, asset, amount, price, lastBlock });
    for (;;) {
      const told = await offer(sale);
      if (told.sale || told.paid || (told.position?.height ?? 0n) >= height) {
        return told;
      }
      if (told.partial) {
        await sleep(blockMs / 2, signal); // that answer comes without waiting for a block
      }
    }
  };
  for (let turn = 0; turn < TURNS; turn++) {
    if (turn > 0) {
      await reprice(turn).catch(() => undefined); // otherwise the last price stands
    }
    try {
      const told = await offerUntil(start + BigInt(turn + 1) * turnBlocks);
      if (told.sale || told.paid) {
        return (
          told.sale ??
          saleOfSettled(number, await reader.waitUntilPaid(number, { ...call, signingId: reader.signingId }))
        );
      }
    } catch (error) {
      throw tellsFate(error) ? error : new OpenSaleError(number, lastBlock, toError(error));
    }
  }
  throw new UnsoldError(number, new Error(`nobody had bought it when the offer ended, in block ${lastBlock}`));
}

/** Returns a withdrawal's state once it is settled, or any earlier offer, which lasts so many blocks, has ended. */
async function outwait(reader: Reader, number: bigint, blocks: bigint, signal: AbortSignal) {
  let end: bigint | undefined;
  try {
    for (;;) {
      const state = await reader.withdrawal(number, { signal, timeoutMs: Infinity, signingId: reader.signingId });
      const height = state.position?.height ?? 0n;
      const behind = state.freshness?.blocksBehind ?? 0n;
      end ??= state.freshness?.stale
        ? undefined
        : height + (behind > CURRENT_WITHIN ? behind : CURRENT_WITHIN) + blocks;
      if (state.sale || state.paid || (end !== undefined && height >= end)) {
        return state;
      }
      await sleep(Number(reader.chain.blockTimeMs), signal);
      signal.throwIfAborted();
    }
  } catch (error) {
    throw tellsFate(error) ? error : new OpenSaleError(number, end ?? reader.verifiedHeight + blocks, toError(error));
  }
}

export async function seekApproval(approve: SellOptions["approve"], quote: WithdrawalQuote): Promise<void> {
  if ((await approve?.(quote)) === false) {
    throw new Error("the price was not approved");
  }
}
