import { type Client, Code, ConnectError } from "@connectrpc/connect";
import { plainHex } from "./address.js";
import { SIGNING_HEADER } from "./answers.js";
import { type Book, changed } from "./book.js";
import { type Amount, Catalog } from "./catalog.js";
import { type CallOptions, Life, sleep, toError } from "./deadline.js";
import { referenceOf, whole } from "./encoding.js";
import { ClosedError, InputError, isDropped, NoQuoteError, RestoredError } from "./errors.js";
import { type AtLeast, Floor, max, min } from "./floor.js";
import {
  type Freshness,
  FreshnessSchema,
  type GetChainResponse,
  type GetWithdrawalResponse,
  OrderSide,
  type Position,
  type RememberedReference,
  type Sale,
  VerifierService,
  type WithdrawalQuote,
} from "./gen/quayside/v1/verifier_pb.js";
import type { SigningKey } from "./keys.js";
import { type Cursor, Live, type LiveParts } from "./live.js";
import { checkCall, checkFeed, checkNames } from "./names.js";
import type { Whole } from "./operations.js";
import { type Attempt, type Health, isFinal, type Link, Ring } from "./ring.js";
import { feeLimit, saleOfSettled, sell, type SellOptions } from "./sales.js";
import { SigningPin } from "./signing.js";
import type { OpenSocket } from "./socket.js";
import { checkUnderstood, type Interval, type Span, timesOf, TRADE_OPTIONS, type TradeOptions } from "./spans.js";

const FEES = [
  "openAccountFee",
  "addKeyFee",
  "usualAddKeyFee",
  "withdrawalFee",
  "crowdFee",
  "ledgerFee",
  "inboxItemFee",
  "depositToKeyFee",
] as const;

/** Two for a transaction to be posted, and one more in the book before its last. */
const MIN_LIFE_BLOCKS = 4;

export interface ReaderOptions extends CallOptions {
  /** Addresses such as `host:7400` or `https://host:7400`. */
  verifiers: readonly string[];
  /** Addresses such as `host:7500`, for {@link Reader.live}. */
  relays?: readonly string[];
  /** The chain that you expect, in hex. Without it, the client takes the first verifier's word. */
  chainId?: string;
  /** Judges a verifier's chain while connecting, in place of `chainId`. It throws an `OtherChainError` to pass it over. */
  checkChain?: (chain: GetChainResponse) => void;
  /** How long connecting, and each later call, keeps trying unless it is told otherwise. Two minutes by default. */
  timeoutMs?: number;
  /** Makes the requests, in place of the global `fetch`. */
  fetch?: typeof fetch;
  /** Dials a relay, in place of the global `WebSocket`, which Node has only from version 22. */
  openSocket?: OpenSocket;
}

export interface FeedOptions {
  /** The first transaction number, such as an earlier message's `next`. By default, the present. */
  from?: Whole;
  /**
   * That message's `signingId`, or the reader's for a number that it has read. A restore gives the numbers of lost
   * transactions to others, so the feed fails with a `RestoredError` if one has come since. By default, the chain's id.
   */
  signingId?: string;
  /** Ends the feed. So does leaving its loop, or closing the client. */
  signal?: AbortSignal;
}

export interface NumberOptions extends CallOptions {
  /**
   * The reader's `signingId` when the number was told. A restore gives the numbers of lost transactions and withdrawals
   * to others, so the call fails with a `RestoredError` if one has come since. By default, the chain's id.
   */
  signingId?: string;
}

type Verifier = Client<typeof VerifierService>;
type Ask<T> = (node: Verifier, atLeast: AtLeast, attempt: Attempt) => Promise<T>;

interface Answer {
  position?: Position;
  freshness?: Freshness;
  partial?: boolean;
  from?: bigint;
}

interface FeedMessage {
  next: bigint;
  height: bigint;
  signingId: string;
  freshness?: Freshness;
}

type OpenFeed<T> = (
  node: Verifier,
  start: { from: bigint; signingId: string },
  attempt: Attempt,
  height: bigint,
) => AsyncIterable<T>;

/** What a reader needs once it has connected. */
export interface Session {
  life: Life;
  link: Link;
  verifiers: Ring<typeof VerifierService>;
  chain: GetChainResponse;
  relays: Pick<LiveParts, "relays" | "open" | "signing">;
}

/** A reader passes over the sequencers and gateways, so that it can share a client's options. */
export const CLUSTER_OPTIONS = [
  "verifiers",
  "sequencers",
  "gateways",
  "relays",
  "chainId",
  "checkChain",
  "fetch",
  "openSocket",
];

const DEFAULT_TIMEOUT_MS = 120_000;
const WITNESS_MS = 3000;
/** The most orders, or levels on a side, that a verifier lists. */
const LONGEST_LIST = 100_000;

const optional = (name: string, value?: Whole) => (value === undefined ? undefined : whole(name, value));
const size = (name: string, value = 0) => Number(whole(name, value, 32));

/** Returns all of a session that needs no answer. */
export function startSession(options: ReaderOptions): Omit<Session, "chain"> {
  const life = new Life(options.timeoutMs ?? DEFAULT_TIMEOUT_MS);
  const link: Link = {
    pin: { chainId: options.chainId?.toLowerCase() },
    signing: new SigningPin(),
    fetch: options.fetch,
  };
  const open = options.openSocket ?? ((url: string) => new WebSocket(url));
  // Like a sequencer's, a relay's word cannot stop a read.
  const relays = { relays: options.relays ?? [], open, signing: new SigningPin(link.signing) };
  return { life, link, relays, verifiers: new Ring("verifier", VerifierService, options.verifiers, link) };
}

export async function openSession(options: ReaderOptions): Promise<Session> {
  const { life, link, verifiers, relays } = startSession(options);
  const chain = await life.run(options, (signal) =>
    verifiers.call(signal, async (node, call) => {
      const told = await node.getChain({}, call);
      options.checkChain?.(told);
      if (told.catalogRevision > 0n) {
        // A restore gives the numbers of lost listings to others, so this catalog holds only in this history.
        link.signing.take(told.signingId, told.chainId);
      }
      return told;
    }),
  );
  link.pin.chainId ??= chain.chainId;
  chain.signingId ||= chain.chainId;
  return { life, link, verifiers, relays, chain };
}

/**
 * Reads from verifiers. No read answers from before a position that this reader had seen when the read began,
 * whichever node answers. Batches and disputes keep that order among themselves, but may run ahead of the rest.
 */
export class Reader {
  /** The chain's id, fees and parameters, as they were on connecting. {@link keyFee} has the price of a key now. */
  readonly chain: GetChainResponse;
  /** It keeps up with every answer that this reader gives. See {@link refreshCatalog} too. */
  readonly catalog: Catalog;
  protected readonly life: Life;
  readonly #verifiers: Ring<typeof VerifierService>;
  readonly #signing: SigningPin;
  readonly #relays: Session["relays"];
  readonly #floor: Floor;

  protected constructor({ life, link, verifiers, relays, chain }: Session) {
    this.#relays = relays;
    this.#signing = link.signing;
    this.life = life;
    this.#verifiers = verifiers;
    this.#floor = new Floor(verifiers.size > 1 ? () => this.#askTwo() : undefined);
    this.chain = chain;
    this.catalog = new Catalog(chain.assets, chain.markets, chain.catalogRevision);
  }

  static async connect(options: ReaderOptions): Promise<Reader> {
    checkCall(options, ...CLUSTER_OPTIONS);
    return new Reader(await openSession(options));
  }

  /** Ends every call, feed and signer. What was accepted is still posted. */
  close(): void {
    this.life.end(new ClosedError("the client is closed"));
  }

  /** Makes later reads include this much of the posted order, such as a position that another client has seen. */
  saw({ height = 0n, transactions = 0n }: Partial<AtLeast> = {}): void {
    this.#signing.keep();
    this.#floor.saw(height, transactions);
  }

  /** Like {@link saw}, for a sequencer's or a relay's word. Reads do not wait for a block that proves not to exist. */
  heard(height = 0n): void {
    this.#signing.keep();
    this.#floor.heardHeight = max(this.#floor.heardHeight, height);
  }

  #askTwo(): Promise<bigint> {
    return this.life.run({ timeoutMs: WITNESS_MS }, async (signal) => {
      const told = await Promise.all(this.#verifiers.witnesses().map((node) => node.getVerifierStatus({}, { signal })));
      return told.map(({ position }) => position?.height ?? 0n).reduce(min);
    });
  }

  /** Returns a relay's feed of some channels, such as `trades/0` or `payments/42`. It dials nothing until it is read. */
  live(...channels: string[]): Live {
    const parts = { ...this.#relays, chainId: this.chain.chainId, saw: (height: bigint) => this.heard(height) };
    return new Live({ ...parts, until: (stop, feed) => this.until(stop, feed) }).subscribe(...channels);
  }

  /** The place after a block that one of this reader's answers has named, from which a live feed can resume. */
  cursorAt(height: Whole): Cursor {
    return { height: whole("height", height), signingId: this.signingId };
  }

  /** The signing id of the history that this reader's answers are of. */
  get signingId(): string {
    return this.#signing.seen ?? this.chain.signingId;
  }

  /** Is set once any node has told of a restore. Connect another reader then. */
  get restored(): RestoredError | undefined {
    return this.#signing.restored;
  }

  /** The highest ledger block that an answer has named. */
  get height(): bigint {
    return this.#floor.position().height;
  }

  /** The highest that a verifier has named. Unlike `height`, it owes nothing to the sequencers. */
  get verifiedHeight(): bigint {
    return this.#floor.verifiedHeight;
  }

  /** One verifier's health and progress. It describes that node, so it can go back when another answers. */
  async status(options?: CallOptions) {
    checkCall(options);
    return this.#ask(options, this.#floor.position(), (node, _, call) => node.getVerifierStatus({}, call));
  }

  /**
   * The last block that the ledger should make within some time, for `cancelAfter` or an order's `lastBlock`.
   * It asks a verifier, since these guard against the sequencers too.
   */
  async blockIn(milliseconds: number, options?: CallOptions): Promise<bigint> {
    const { blockTimeMs } = this.chain;
    const blocks = whole("milliseconds", milliseconds) / blockTimeMs;
    if (blocks < MIN_LIFE_BLOCKS) {
      throw new InputError(
        `${milliseconds} ms is too short for an order to be posted and rest; the least is ${MIN_LIFE_BLOCKS * Number(blockTimeMs)}`,
      );
    }
    await this.references(0, [], options);
    return this.verifiedHeight + blocks;
  }

  /** Brings {@link catalog} up to date, for a name that may have been listed since the last read. */
  async refreshCatalog(options?: CallOptions): Promise<Catalog> {
    checkCall(options);
    await this.#read(options, (node, atLeast, call) => node.getKey({ atLeast }, call));
    return this.catalog;
  }

  /** What `addKey` costs now, in units of asset 0. Once the key table is full, it doubles with each lot of spare keys. */
  async keyFee(options?: CallOptions): Promise<bigint> {
    checkCall(options);
    return (await this.#chainNow(options)).addKeyFee;
  }

  /** Brings the fees in {@link chain} up to date. They are otherwise those of the connection's start. */
  async refreshFees(options?: CallOptions): Promise<void> {
    checkCall(options);
    const now = await this.#chainNow(options);
    for (const fee of FEES) {
      this.chain[fee] = now[fee];
    }
  }

  async #chainNow(options?: CallOptions): Promise<GetChainResponse> {
    const { chain } = await this.#read(options, async (node, atLeast, call) => ({
      ...(await node.getKey({ atLeast }, call)), // getChain does not say how fresh it is
      chain: await node.getChain({}, call),
    }));
    return chain;
  }

  /** An account's balances and newest keys. If `moreKeys` is set, give the first key's index as `keysBefore` for older ones. */
  async account(account: Whole, options?: CallOptions & { keysBefore?: Whole }) {
    checkCall(options, "keysBefore");
    const before = options?.keysBefore === undefined ? {} : { keysBefore: whole("keysBefore", options.keysBefore) };
    const request = { account: whole("account", account), ...before };
    const answer = await this.#read(options, (node, atLeast, call) => node.getAccount({ ...request, atLeast }, call));
    answer.balances.push(...answer.listedBalances.splice(0));
    return answer;
  }

  /** One entry of the key table. */
  async key(index: Whole, options?: CallOptions) {
    checkCall(options);
    const request = { index: whole("key", index) };
    return this.#read(options, (node, atLeast, call) => node.getKey({ ...request, atLeast }, call));
  }

  /** A page of the key table's entries that hold a public key. Anyone can add your key to their own account. */
  async findKeys(publicKey: string, options: CallOptions & { from?: Whole } = {}) {
    checkCall(options, "from");
    const request = { publicKey: plainHex(publicKey, "publicKey"), fromIndex: optional("from", options.from) };
    return this.#read(options, (node, atLeast, call) => node.findKeys({ ...request, atLeast }, call));
  }

  /** An account's open orders: by default, all of them. */
  async orders(account: Whole, options: CallOptions & { market?: string | number; limit?: number } = {}) {
    checkCall(options, "market", "limit");
    const limit = size("limit", options.limit ?? LONGEST_LIST);
    const request = {
      account: whole("account", account),
      market: await this.#findMarket(options.market, options),
      limit,
    };
    return this.#read(options, (node, atLeast, call) => node.listOrders({ ...request, atLeast }, call));
  }

  /** A market's best price levels: by default, 50 on each side. */
  async book(market: string | number, options: CallOptions & { depth?: number } = {}) {
    checkCall(options, "depth");
    const request = { market: await this.#findMarket(market, options), depth: size("depth", options.depth) };
    return this.#read(options, (node, atLeast, call) => node.getBook({ ...request, atLeast }, call));
  }

  /**
   * A page of a market's trades, oldest first: the first that match with `since` or `afterId`, and otherwise the last.
   * While `more` is set, pass `next` as `afterId` or else `beforeId`. `partial` is set if no verifier keeps them all.
   */
  async trades(market: string | number, options: TradeOptions & { account?: Whole } = {}) {
    checkCall(options, "account", ...TRADE_OPTIONS);
    return this.#trades(await this.#findMarket(market, options), optional("account", options.account), options);
  }

  /** A page of an account's trades in all markets, as `trades` gives it. */
  async fills(account: Whole, options: TradeOptions = {}) {
    checkCall(options, ...TRADE_OPTIONS);
    return this.#trades(undefined, whole("account", account), options);
  }

  async #trades(market: number | undefined, account: bigint | undefined, options: TradeOptions) {
    const picked = { account, after: options.afterId, before: options.beforeId, ...timesOf(options) };
    const limit = size("limit", options.limit);
    const request = { ...picked, market, allMarkets: market === undefined, limit, partial: true };
    return this.#read(options, async (node, atLeast, call) => {
      const page = await node.listTrades({ ...request, atLeast }, call);
      checkUnderstood(picked, page.trades[0]?.id !== "");
      return page;
    });
  }

  /** What became of an account's latest order with an id, and its last events. `before` is a transaction's number. */
  async order(
    account: Whole,
    market: string | number,
    id: number,
    options: CallOptions & { limit?: number; before?: Whole } = {},
  ) {
    checkCall(options, "limit", "before");
    const request = {
      account: whole("account", account),
      market: await this.#findMarket(market, options),
      id: Number(whole("id", id, 32)),
      limit: size("limit", options.limit),
      before: optional("before", options.before),
    };
    return this.#read(options, (node, atLeast, call) => node.getOrder({ ...request, atLeast }, call));
  }

  /** The best prices, last price and last 24 hours of every market, or of one. */
  async tickers(options: CallOptions & { market?: string | number } = {}) {
    checkCall(options, "market");
    const request = { market: await this.#findMarket(options.market, options), partial: true };
    return this.#read(options, (node, atLeast, call) => node.listTickers({ ...request, atLeast }, call));
  }

  /** A market's candles, for `limit` intervals from `since`, or else the last. An interval with no trade has none. */
  async candles(market: string | number, interval: Interval, options: CallOptions & Span & { limit?: number } = {}) {
    checkCall(options, "since", "before", "limit");
    const request = {
      market: await this.#findMarket(market, options),
      interval,
      limit: size("limit", options.limit),
      partial: true,
      ...timesOf(options),
    };
    return this.#read(options, (node, atLeast, call) => node.listCandles({ ...request, atLeast }, call));
  }

  /** A posted transaction: by its id, by its number, or by the sequence number that it used up. */
  async transaction(
    which: string | Whole | { key: Whole; sequence: Whole; forced?: boolean },
    options?: NumberOptions,
  ) {
    checkCall(options, "signingId");
    if (typeof which === "object") {
      checkNames("the transaction's place", which, ["key", "sequence", "forced"]);
    }
    const by =
      typeof which === "string"
        ? ({ case: "id", value: which.toLowerCase() } as const)
        : typeof which === "object"
          ? ({
              case: "keySequence",
              value: { ...which, key: whole("key", which.key), sequence: whole("sequence", which.sequence) },
            } as const)
          : ({ case: "number", value: whole("transaction", which) } as const);
    const request = { by, signingId: options?.signingId };
    const found = this.#read(options, (node, atLeast, call) => node.getTransaction({ ...request, atLeast }, call));
    return by.case === "number" ? this.#inHistory(request.signingId, found) : found;
  }

  /** Passes on a look-up's result only if it is of the history named. A verifier before 0.4.0 does not check that. */
  async #inHistory<T>(signingId: string | undefined, lookUp: Promise<T>): Promise<T> {
    const named = signingId?.toLowerCase() ?? this.chain.chainId;
    const check = (now: string) => {
      if (now !== named) {
        const advice = `look for yours in a statement. A number from since then needs the signingId ${now}`;
        throw new RestoredError(now, named, `the ledger was restored, and an older number may be another's: ${advice}`);
      }
    };
    const found = await lookUp.catch((error: unknown) => {
      if (error instanceof ConnectError && [Code.NotFound, Code.FailedPrecondition].includes(error.code)) {
        check(error.metadata.get(SIGNING_HEADER) ?? this.signingId); // a refusal moves no pin
      }
      throw error;
    });
    check(this.signingId);
    return found;
  }

  /**
   * One page of an account's statement. While `more` is set, ask again from `next`. If no verifier keeps its start,
   * it fails when `from` or `since` is given. Otherwise it starts as early as any can, and sets `partial`: say so to
   * its reader. Until `timeMs` has reached `before`, more lines may come. As in a feed, `from` needs its `signingId`.
   */
  async statement(
    account: Whole,
    options: CallOptions & Span & { from?: Whole; signingId?: string; limit?: number; latest?: boolean } = {},
  ) {
    checkCall(options, "from", "signingId", "limit", "latest", "since", "before");
    const times = timesOf(options);
    const { from, limit, latest } = options;
    const request = {
      account: whole("account", account),
      from: optional("from", from),
      limit: size("limit", limit),
      latest,
      signingId: options.signingId,
      partial: (from ?? options.since) === undefined || latest,
      ...times,
    };
    return this.#read(options, async (node, atLeast, call) => {
      const page = await node.getStatement({ ...request, atLeast }, call);
      checkUnderstood(times, page.timeMs > 0n || !Object.values(times).some(Boolean));
      page.signingId ||= this.signingId;
      return page;
    }).catch((error: unknown) => {
      throw this.#asRestore(error, options.signingId);
    });
  }

  /**
   * Which of up to 1,024 references an account has used. It comes from the state, and needs no history.
   * One that has an `earmark` is paid only if that is `released`, and its `amount` is what has been.
   */
  async references(account: Whole, references: readonly string[], options?: CallOptions) {
    checkCall(options);
    const request = { account: whole("account", account), references: references.map(referenceOf) };
    const found = await this.#read(options, (node, atLeast, call) =>
      node.findReferences({ ...request, atLeast }, call),
    );
    this.#referenceFee = found.fee;
    return found;
  }

  #referenceFee: bigint | undefined;

  /** The fee for a reference that `references` last gave. A payment that names no highest fee is signed for it. */
  get referenceFee(): bigint | undefined {
    return this.#referenceFee;
  }

  /** The payments and earmarks to one payee that the rules remember under an account's references. It needs no history. */
  async remembered(account: Whole, payee: Whole, options?: CallOptions): Promise<RememberedReference[]> {
    checkCall(options);
    const request = { account: whole("account", account), payees: [whole("payee", payee)], from: 0n };
    const pages = [];
    do {
      const page = await this.#read(options, (node, atLeast, call) =>
        node.listReferences({ ...request, atLeast }, call),
      );
      pages.push(page.references);
      request.from = page.next;
    } while (request.from !== 0n);
    return pages.flat();
  }

  /** The earmark that a payer has made under a reference, while the rules remember that. It needs no history. */
  async earmark(payer: Whole, reference: string, options?: CallOptions) {
    checkCall(options);
    const request = { payer: whole("payer", payer), reference: referenceOf(reference) };
    return this.#read(options, (node, atLeast, call) => node.getEarmark({ ...request, atLeast }, call));
  }

  /**
   * A page of the earmarks that an account is a party to, newest first. Until `next` is 0, pass it as `from`, even after
   * an empty page. Anybody can earmark any amount under any reference, so check the payer and what remains.
   */
  async earmarks(
    account: Whole,
    options: CallOptions & { role?: "payer" | "payee" | "arbiter"; open?: boolean; limit?: number; from?: Whole } = {},
  ) {
    checkCall(options, "role", "open", "limit", "from");
    const { role, open, limit, from } = options;
    const request = {
      account: whole("account", account),
      role,
      open,
      limit: size("limit", limit),
      from: optional("from", from),
    };
    return this.#read(options, (node, atLeast, call) => node.listEarmarks({ ...request, atLeast }, call));
  }

  /** A withdrawal's state, by the number in its operation's outcome. */
  async withdrawal(number: Whole, options?: NumberOptions) {
    checkCall(options, "signingId");
    const signingId = options?.signingId ?? this.chain.chainId;
    const request = { number: whole("withdrawal", number), signingId, partial: true };
    const found = this.#read(options, (node, atLeast, call) => node.getWithdrawal({ ...request, atLeast }, call));
    return this.#inHistory(request.signingId, found);
  }

  /** Waits until the ledger has paid a withdrawal. That takes a whole window, so by default it has no time limit. */
  async waitUntilPaid(
    number: Whole,
    options: NumberOptions & { progress?: (state: GetWithdrawalResponse) => void } = {},
  ) {
    checkCall(options, "progress", "signingId");
    return this.life.run({ ...options, timeoutMs: options.timeoutMs ?? Infinity }, async (signal) => {
      for (;;) {
        const state = await this.withdrawal(number, { signal, timeoutMs: Infinity, signingId: options.signingId });
        if (state.paid) {
          return state;
        }
        options.progress?.(state);
        await sleep(Number(this.chain.blockTimeMs), signal);
        signal.throwIfAborted();
      }
    });
  }

  /** What providers would pay for a withdrawal now, the lowest fee first. With none within `maxFee` it throws a `NoQuoteError`. */
  async quoteWithdrawal(
    { asset, units }: Amount,
    options: CallOptions & { maxFee?: Amount } = {},
  ): Promise<[WithdrawalQuote, ...WithdrawalQuote[]]> {
    checkCall(options, "maxFee");
    const request = { asset: Number(whole("asset", asset, 16)), amount: whole("amount", units) };
    const limit = options.maxFee === undefined ? request.amount : feeLimit(options.maxFee, asset);
    const told = await this.#read(options, (node, atLeast, call) =>
      node.quoteWithdrawal({ ...request, atLeast }, call).catch((error: unknown) => {
        if (ConnectError.from(error).code !== Code.Unimplemented) {
          throw error;
        }
        return { quotes: [], partial: true, freshness: undefined, reason: "the verifier is too old to list providers" };
      }),
    );
    if (told.freshness?.stale) {
      throw new NoQuoteError(`no verifier is current: ${told.freshness.reason}`); // and so its quotes do not lapse
    }
    // The price is what gets signed, so the limit must not rest on a verifier's arithmetic.
    const [best, ...others] = told.quotes.filter(({ price, fee }) => price > 0n && price + fee === request.amount);
    if (!best) {
      throw new NoQuoteError(told.reason);
    }
    if (best.fee > limit) {
      const money = (fee: bigint) => this.catalog.formatAmount(asset, fee);
      throw new NoQuoteError(`the lowest fee is ${money(best.fee)}, and the limit ${money(limit)}`, best.fee);
    }
    return [best, ...others.filter(({ fee }) => fee <= limit)];
  }

  /**
   * Sells a posted withdrawal with the key of the address that it pays, and returns once the price is on the ledger.
   * It is safe to call again: one that is sold already gives its sale. If nobody buys, it throws an `UnsoldError`.
   */
  async sellWithdrawal(payee: SigningKey, number: Whole, options: SellOptions & NumberOptions): Promise<Sale> {
    checkCall(options, "maxFee", "approve", "signingId");
    return this.life.run(options, async (signal) => {
      const call = { signal, timeoutMs: Infinity };
      const state = await this.withdrawal(number, {
        ...call,
        signingId: (options as NumberOptions | undefined)?.signingId,
      });
      const payout = state.withdrawal;
      if (payout?.to && payout.to !== plainHex(payee.publicKey, "publicKey")) {
        throw new InputError(`withdrawal ${number} pays address ${payout.to}, and only that key can sell it`);
      }
      if (state.sale || state.paid || !payout) {
        return saleOfSettled(BigInt(number), state);
      }
      feeLimit((options as SellOptions | undefined)?.maxFee, payout.asset);
      const offer = (sale: Uint8Array) =>
        this.#read(call, (node, atLeast, attempt) => node.offerSale({ sale, atLeast }, attempt));
      return sell(this, offer, payee, payout, { ...options, signal });
    });
  }

  /** Ledger blocks, with their use of slots: by default, the latest. */
  async blocks(options: CallOptions & { from?: Whole; limit?: number } = {}) {
    checkCall(options, "from", "limit");
    const request = { from: optional("from", options.from), limit: size("limit", options.limit) };
    return this.#read(options, (node, atLeast, call) => node.listBlocks({ ...request, atLeast }, call));
  }

  /** The maker's and the taker's rates, in the markets that have any. */
  async tradingFees(options?: CallOptions) {
    checkCall(options);
    return this.#read(options, (node, atLeast, call) => node.listTradingFees({ atLeast }, call));
  }

  /** Each asset's escrow, deposits and payouts. */
  async escrow(options?: CallOptions) {
    checkCall(options);
    return this.#read(options, (node, atLeast, call) => node.getEscrow({ atLeast }, call));
  }

  /** Batches with their roots: by default, the latest. */
  async batches(options: CallOptions & { from?: Whole; limit?: number; disputed?: boolean; periods?: boolean } = {}) {
    checkCall(options, "from", "limit", "disputed", "periods");
    const { from, limit, disputed, periods } = options;
    const request = { from: optional("from", from), limit: size("limit", limit), disputed, periods, partial: true };
    return this.#readGame(options, (node, atLeast, call) => node.listBatches({ ...request, atLeast }, call));
  }

  /** A batch's rivals and their duels, or only one stake's. */
  async dispute(batch: Whole, options: CallOptions & { limit?: number; stake?: Whole } = {}) {
    checkCall(options, "limit", "stake");
    const { limit, stake } = options;
    const request = { batch: whole("batch", batch), limit: size("limit", limit), stake: optional("stake", stake) };
    return this.#readGame(options, (node, atLeast, call) => node.getDispute({ ...request, atLeast }, call));
  }

  /** Follows posted transactions, all or one account's, with no gap or repeat. */
  watchTransactions(options: FeedOptions & { account?: Whole } = {}) {
    checkFeed(options, "from", "signingId", "account");
    const account = optional("account", options.account);
    return this.#feed(options, (node, start, call) => node.watchTransactions({ ...start, account }, call));
  }

  /** Follows every posted transaction's outcomes, in columns. */
  watchOutcomes(options: FeedOptions & { ids?: boolean } = {}) {
    checkFeed(options, "from", "signingId", "ids");
    return this.#feed(options, (node, start, call) => node.watchOutcomes({ ...start, ids: options.ids }, call));
  }

  /** Follows posted trades, with no gap or repeat. */
  watchTrades(options: FeedOptions & { market?: string | number; account?: Whole } = {}) {
    checkFeed(options, "from", "signingId", "market", "account");
    const account = optional("account", options.account);
    return this.inMarkets(options.market === undefined ? [] : [options.market], options.signal, ([market]) =>
      this.#feed(options, (node, start, call) => node.watchTrades({ market, account, ...start }, call)),
    );
  }

  /** Follows an account's transfers, deposits, withdrawals and fees, with no gap or repeat. */
  watchPayments(account: Whole, options: FeedOptions = {}) {
    checkFeed(options, "from", "signingId");
    const request = { account: whole("account", account) };
    return this.#feed(options, (node, start, call) => node.watchPayments({ ...request, ...start }, call));
  }

  /** Follows every change of an account's orders, with no gap or repeat. `OpenOrders` applies them. */
  watchOrders(account: Whole, options: FeedOptions = {}) {
    checkFeed(options, "from", "signingId");
    const request = { account: whole("account", account) };
    return this.#feed(options, (node, start, call, height) => node.watchOrders({ ...request, ...start, height }, call));
  }

  /** Yields a market's whole book: now, after each change, and at least once a second. */
  watchBook(name: string | number, options: Pick<FeedOptions, "signal"> = {}): AsyncGenerator<Book, void> {
    checkFeed(options);
    return this.until(options.signal, (ending) => this.#followBook(name, ending));
  }

  async *#followBook(name: string | number, signal: AbortSignal): AsyncGenerator<Book, void> {
    const market = await this.#findMarket(name, { signal, timeoutMs: Infinity });
    const start = await this.book(name, { depth: LONGEST_LIST, signal, timeoutMs: Infinity });
    if (start.more) {
      throw new RangeError(`the book of ${name} has over ${LONGEST_LIST} levels on a side; poll book() for its top`);
    }
    const first = start.position?.transactions ?? 0n;
    let book: Book = { bids: start.bids, asks: start.asks, next: first, freshness: start.freshness };
    yield book;
    const feed = this.#resume(
      signal,
      { from: first, signingId: this.signingId },
      (node, at, call, height) => node.watchBook({ ...at, height, market, allowReset: true }, call),
      start.position?.height,
    );
    for await (const { changes, next, freshness, reset } of feed) {
      const bids = changed(reset ? [] : book.bids, OrderSide.BUY, changes);
      book = { bids, asks: changed(reset ? [] : book.asks, OrderSide.SELL, changes), next, freshness };
      yield book;
    }
  }

  /** Runs a feed until its caller or the client ends it, which is no error. Beginning one on a closed client is. */
  protected async *until<T>(
    stop: AbortSignal | undefined,
    feed: (signal: AbortSignal) => AsyncIterable<T> | Promise<AsyncIterable<T>>,
  ) {
    const closed = this.life.cause();
    if (closed) {
      throw closed;
    }
    const { signal, release } = this.life.begin({ signal: stop, timeoutMs: Infinity });
    try {
      yield* await feed(signal);
    } catch (error) {
      if (!signal.aborted) {
        throw error;
      }
    } finally {
      release();
    }
  }

  /** Is {@link until} for a feed of some markets, which may have been listed since the last read. */
  protected inMarkets<T>(
    names: readonly (string | number)[],
    stop: AbortSignal | undefined,
    feed: (markets: number[], signal: AbortSignal) => AsyncIterable<T>,
  ) {
    return this.until(stop, async (signal) => {
      for (const name of names) {
        await this.#findMarket(name, { signal, timeoutMs: Infinity });
      }
      const markets = names.map((name) => this.catalog.market(name).id);
      return feed(markets, signal);
    });
  }

  /** Refreshes the catalog for a market that it lacks. */
  async #findMarket(market: string | number | undefined, options: CallOptions): Promise<number | undefined> {
    try {
      return this.#marketId(market);
    } catch {
      await this.#read(options, (node, atLeast, call) => node.getKey({ atLeast }, call));
      return this.#marketId(market);
    }
  }

  async #keepUp({ freshness }: { freshness?: Freshness }, options?: CallOptions): Promise<void> {
    const behind = () => this.catalog.revision < (freshness?.catalogRevision ?? 0n);
    if (behind()) {
      await this.life.run(options, (signal) =>
        this.#verifiers.call(signal, async (node, call) => {
          this.catalog.update(await node.getChain({}, call));
          if (behind()) {
            throw new Error("its catalog is out of date");
          }
        }),
      );
    }
  }

  #marketId(market?: string | number): number | undefined {
    return market === undefined ? undefined : this.catalog.market(market).id;
  }

  /**
   * Looks for a node that is current and has the whole answer. It settles for a stale or a partial one, marked so,
   * only after as many tries as nodes.
   */
  #ask<T extends Answer>(options: CallOptions | undefined, atLeast: AtLeast, ask: Ask<T>): Promise<T> {
    let tries = 0;
    let best: T | undefined;
    let dropped: Error | undefined;
    return this.life.run(options, (signal) =>
      this.#verifiers.call(signal, async (node, call) => {
        const last = ++tries >= this.#verifiers.size;
        try {
          const answer = await ask(node, atLeast, call);
          if (!answer.freshness?.stale && !answer.partial) {
            return answer;
          }
          const gain = (best?.from ?? 0n) - (answer.from ?? 0n);
          best = best && (gain < 0n || (gain === 0n && !best.freshness?.stale)) ? best : answer;
        } catch (error) {
          dropped = isDropped(error) ? toError(error) : dropped;
          const stale = error instanceof ConnectError && error.findDetails(FreshnessSchema)[0]?.stale === true;
          if (last && best && (stale || !isFinal(error))) {
            return best;
          }
          // What a stale node has not found may well exist.
          throw !stale ? error : last ? (dropped ?? error) : new Error(toError(error).message);
        }
        if (!last) {
          throw new Error(`its answer is stale or partial: ${best.freshness?.reason ?? ""}`);
        }
        return best;
      }),
    );
  }

  /** One verifier may have named a false position, so in every second round of tries the ledger decides. */
  async #askFrom<T extends Answer>(options: CallOptions | undefined, floor: AtLeast, ask: Ask<T>): Promise<T> {
    const hearsay = this.#floor.asHearsay(floor);
    let tries = 0;
    const answer = await this.#ask(options, floor, (node, _, call) =>
      ask(node, Math.floor(tries++ / this.#verifiers.size) % 2 ? hearsay : floor, call),
    );
    if (tries > this.#verifiers.size) {
      this.#floor.forget(floor, answer.position);
    }
    return answer;
  }

  async #read<T extends Answer>(options: CallOptions | undefined, ask: Ask<T>): Promise<T> {
    const answer = await this.#askFrom(options, this.#floor.position(), ask);
    this.#signing.keep();
    this.#floor.named(answer.position?.height, answer.position?.transactions);
    await this.#keepUp(answer, options);
    this.#floor.verifiedHeight = max(this.#floor.verifiedHeight, answer.position?.height ?? 0n);
    return answer;
  }

  /** These reads run ahead of replay. They have a floor of their own, so that the others need not wait for it. */
  async #readGame<T extends Answer>(options: CallOptions | undefined, ask: Ask<T>): Promise<T> {
    const answer = await this.#askFrom(options, this.#floor.position(this.#floor.gameHeight), ask);
    this.#floor.gameHeight = max(this.#floor.gameHeight, answer.position?.height ?? 0n);
    return answer;
  }

  #feed<T extends FeedMessage>(options: FeedOptions, open: OpenFeed<T>): AsyncGenerator<T, void> {
    const from = optional("from", options.from);
    const signingId = options.signingId ?? this.chain.chainId;
    return this.until(options.signal, (signal) => this.#resume(signal, { from, signingId }, open));
  }

  async *#resume<T extends FeedMessage>(
    signal: AbortSignal,
    start: { from?: bigint; signingId: string },
    open: OpenFeed<T>,
    height = 0n,
  ): AsyncGenerator<T, void> {
    // The start is fixed first, so that a node that fails before its first message leaves no gap.
    const first = start.from ?? (await this.escrow({ signal, timeoutMs: Infinity })).position?.transactions ?? 0n;
    let next = first;
    let signingId = start.from === undefined ? this.signingId : start.signingId;
    const healthOf = (message: T): Health => {
      const moving = message.next > next || message.height > height;
      return !message.freshness?.stale || message.freshness.readerBehind ? "current" : moving ? "moving" : "stuck";
    };
    const messages = this.#verifiers.follow(
      signal,
      (node, call) => open(node, { from: next, signingId }, call, height),
      healthOf,
    );
    try {
      for await (const message of messages) {
        signingId = message.signingId ||= signingId;
        this.#signing.keep();
        // The caller's own start may lie in the future, and must not hold up reads.
        this.#floor.named(message.height, message.next > first ? message.next : 0n);
        this.#floor.verifiedHeight = max(this.#floor.verifiedHeight, message.height);
        next = message.next = max(next, message.next);
        height = message.height = max(height, message.height);
        await this.#keepUp(message, { signal, timeoutMs: Infinity });
        yield message;
      }
    } catch (error) {
      throw this.#asRestore(error, signingId);
    }
  }

  /** Returns a `RestoredError` in place of a verifier's refusal of another history's place. */
  #asRestore(error: unknown, signingId = this.chain.chainId): unknown {
    const refused = error instanceof ConnectError && error.code === Code.FailedPrecondition;
    return refused && signingId !== this.signingId
      ? new RestoredError(this.signingId, signingId, error.rawMessage)
      : error;
  }
}
