/** Many subscriptions on one connection to a relay. See docs/programmers/websocket.md for the channels. */
import { create } from "@bufbuild/protobuf";
import type { Levels } from "./book.js";
import { sleep, toError } from "./deadline.js";
import { whole } from "./encoding.js";
import { InputError, OtherChainError, RelayError, RestoredError } from "./errors.js";
import { type RelayMessage, RelayMessageSchema } from "./gen/quayside/v1/relay_pb.js";
import type { Balance } from "./gen/quayside/v1/verifier_pb.js";
import { Ladder } from "./ladder.js";
import { checkFeed } from "./names.js";
import { backoffMs, shuffled, urlOf } from "./nodes.js";
import type { Whole } from "./operations.js";
import { OpenOrders } from "./orders.js";
import { SigningPin } from "./signing.js";
import { type OpenSocket, RelaySocket } from "./socket.js";

/** Outlasts a relay's own change of source. It doubles with each stalled relay in a row, as the chain may have halted. */
const STALL_PATIENCE_MS = 2000;
/** A connection that has lasted this long wipes out the failures before it. */
const STEADY_MS = 60_000;
/** Every relay would answer these alike. After `restored`, the next relay's hello gives a `RestoredError` with the new id. */
const LASTING = ["bad_request", "no_such_channel", "too_many", "too_old"];

/** A place in the posted order from which a channel can go on, in this process or another. */
export interface Cursor {
  /** The last block that has been told whole. */
  height: bigint;
  signingId: string;
}

const ACCOUNT_CHANNEL = "provisional/account/";

/** Names the channel of an account's provisional order events, open orders and balances. */
export function accountChannel(account: Whole): string {
  return ACCOUNT_CHANNEL + whole("account", account).toString();
}

/**
 * An account as the sequencers have it. It is the operator's word.
 *
 * Its updates tell each order event once, whichever nodes fail, unless a snapshot has the reason `reset`. Fills that
 * were told may then have changed, and others may be missing. The orders and balances are right even so.
 */
export interface LiveAccount {
  orders: OpenOrders;
  /** By asset, with none that is zero. */
  balances: Map<number, Balance>;
}

/**
 * A relay's message, of the type subscribed, snapshot, update, ended, stalled or heartbeat. An update has the whole
 * of its block. The type `disconnected`, with a `reason`, means that no channel is current until it is subscribed again.
 */
export type LiveUpdate = RelayMessage & {
  /** The channel's book after this message, if it has one. It never changes. */
  book?: Levels;
  /** The channel's provisional account after this message, if it has one. The next update changes it. */
  account?: LiveAccount;
  /** Where to resume this posted channel. With no channel it is that of the one which is furthest behind. */
  cursor?: Cursor;
};

/** What a feed needs of its reader. */
export interface LiveParts {
  relays: readonly string[];
  open: OpenSocket;
  chainId: string;
  signing: SigningPin;
  saw: (height: bigint) => void;
  until: (
    stop: AbortSignal | undefined,
    feed: (signal: AbortSignal) => AsyncIterable<LiveUpdate>,
  ) => AsyncGenerator<LiveUpdate, void>;
}

/** What a feed has been told on one channel, through one connection. */
class Channel {
  subscribed = false;
  readonly #ladder = new Ladder();
  #parts: RelayMessage[] = [];
  #account: LiveAccount | undefined;

  constructor(
    public after?: Cursor,
    public bookmark?: string,
  ) {}

  reach(cursor: Cursor): void {
    if (!this.after || cursor.height > this.after.height) {
      this.after = cursor;
    }
  }

  /** Returns nothing for a part of a block that is not its last. */
  take(message: RelayMessage, signingId: string): LiveUpdate | undefined {
    const { type, height, provisional } = message;
    if (type === "update" && !provisional && this.after && height <= this.after.height) {
      throw new Error(`it told of block ${height} on ${message.channel} again`);
    }
    this.#parts.push(message);
    if (message.more) {
      return undefined;
    }
    const parts = this.#parts.splice(0);
    const book = message.sequence > 0n ? this.#ladder.take(message) : undefined;
    if (!provisional) {
      this.subscribed ||= type === "subscribed";
      this.reach({ height, signingId });
    }
    const update = {
      ...message,
      orders: parts.flatMap((part) => part.orders),
      balances: parts.flatMap((part) => part.balances),
      trades: parts.flatMap((part) => part.trades),
      events: parts.flatMap((part) => part.events),
      payments: parts.flatMap((part) => part.payments),
      book,
      cursor: this.after,
    };
    return message.bookmark ? { ...update, account: this.#accountAfter(update) } : update;
  }

  #accountAfter({ type, channel, orders, events, balances, bookmark }: RelayMessage): LiveAccount {
    if (type === "snapshot") {
      const number = BigInt(channel.slice(ACCOUNT_CHANNEL.length));
      this.#account = { orders: new OpenOrders(number, orders), balances: new Map() };
    } else if (this.#account) {
      this.#account.orders.apply(events);
    } else {
      throw new Error(`it sent an update of ${channel} before any snapshot`);
    }
    for (const balance of balances) {
      if (balance.available || balance.held) {
        this.#account.balances.set(balance.asset, balance);
      } else {
        this.#account.balances.delete(balance.asset);
      }
    }
    this.bookmark = bookmark;
    return this.#account;
  }
}

/** Its channels may be changed while it is being read. */
export class Live {
  /** @internal Is given each connection, for a signer to send through. */
  connected: ((socket: RelaySocket) => void) | undefined;
  readonly #parts: LiveParts;
  readonly #channels = new Map<string, Channel>();
  /** How often each channel has yet to be told `unsubscribed`. */
  readonly #leaving = new Map<string, number>();
  #socket: RelaySocket | undefined;
  #stalls = 0;

  constructor(parts: LiveParts) {
    if (parts.relays.length === 0) {
      throw new InputError("the client was given no relays; use the verifiers' feeds, or have the operator add one");
    }
    this.#parts = parts;
  }

  /** Adds channels. Each starts after the block that its update of the type `subscribed` names. */
  subscribe(...channels: string[]): this {
    return this.#add(channels);
  }

  /** Adds channels that start after a cursor. One that the feed has already is left as it is. */
  resume(after: { height: Whole; signingId: string }, ...channels: string[]): this {
    try {
      new SigningPin().meet(after.signingId, this.#parts.chainId, false);
    } catch (cause) {
      throw new InputError(`the cursor is not of this chain: ${toError(cause).message}`, { cause });
    }
    return this.#add(channels, { height: whole("height", after.height), signingId: after.signingId });
  }

  /**
   * Starts an account's provisional channel anew, even if the feed has it, as a signer's does.
   * Its snapshot has the events since the `bookmark` of an earlier update.
   */
  resumeAccount(account: Whole, bookmark: string): this {
    return this.unsubscribe(accountChannel(account)).#add([accountChannel(account)], undefined, bookmark);
  }

  unsubscribe(...channels: string[]): this {
    for (const name of channels) {
      if (this.#channels.delete(name) && this.#socket) {
        this.#leaving.set(name, (this.#leaving.get(name) ?? 0) + 1);
        this.#socket.send({ unsubscribe: [name] });
      }
    }
    return this;
  }

  /**
   * Reads the feed, for one loop at a time. It moves to another relay when one fails, stalls or sends a book that
   * does not check. Events then go on with no gap and no repeat, and each book starts with a snapshot.
   * It throws after a restore, and with a `RelayError` that no other relay would spare it.
   */
  updates(options: { signal?: AbortSignal } = {}): AsyncGenerator<LiveUpdate, void> {
    checkFeed(options);
    return this.#parts.until(options.signal, (signal) => this.#follow(signal));
  }

  #add(channels: string[], after?: Cursor, bookmark?: string): this {
    for (const name of channels) {
      if (!this.#channels.has(name)) {
        this.#start(name, after, bookmark);
      }
    }
    return this;
  }

  #start(name: string, after?: Cursor, bookmark?: string): void {
    this.#channels.set(name, new Channel(after, bookmark));
    this.#socket?.send({ subscribe: [name], after: after?.height.toString(), signingId: after?.signingId, bookmark });
  }

  async *#follow(signal: AbortSignal): AsyncGenerator<LiveUpdate, void> {
    const urls = shuffled(this.#parts.relays).map((address) => `ws${urlOf(address).slice(4).replace(/\/*$/, "/ws")}`);
    for (let [turn, failures, strangers] = [0, 0, 0]; ; turn++) {
      const [url = "", began] = [urls[turn % urls.length], Date.now()];
      try {
        yield* this.#attend(url, signal);
      } catch (error) {
        strangers = error instanceof OtherChainError ? strangers + 1 : 0;
        if (signal.aborted || isLasting(error) || strangers === urls.length) {
          throw error;
        }
        const why = `relay ${url}: ${toError(error).message}`;
        const lost = create(RelayMessageSchema, { type: "disconnected", reason: why });
        yield { ...lost, cursor: this.#reach() };
        failures = Date.now() - began > STEADY_MS ? 1 : failures + 1;
        await sleep(backoffMs(failures), signal);
        signal.throwIfAborted();
      }
    }
  }

  async *#attend(url: string, signal: AbortSignal): AsyncGenerator<LiveUpdate, never> {
    const socket = new RelaySocket(await this.#parts.open(url));
    try {
      const signingId = this.#greet(await socket.read(signal));
      this.#socket = socket;
      // A relay answers in order, so the channels that are furthest behind go last.
      const place = ([, { after }]: [string, Channel]) => Number(after?.height ?? Number.MAX_VALUE);
      [...this.#channels]
        .sort((a, b) => place(b) - place(a))
        .forEach(([name, { after, bookmark }]) => this.#start(name, after, bookmark));
      this.connected?.(socket);
      for (let stalledSince = Infinity; ;) {
        const message = await socket.read(signal);
        const update = this.#hear(message, signingId);
        if (update) {
          yield update;
        }
        if (message.type === "heartbeat") {
          const stall = this.#stall(message);
          stalledSince = stall ? Math.min(stalledSince, Date.now()) : Infinity;
          this.#stalls = stall ? this.#stalls : 0;
          if (this.#parts.relays.length > 1 && Date.now() - stalledSince > STALL_PATIENCE_MS * 2 ** this.#stalls) {
            this.#stalls = Math.min(this.#stalls + 1, 5);
            throw new Error(`it has stalled: ${stall}`);
          }
        }
      }
    } finally {
      this.#socket = undefined;
      this.#leaving.clear();
      socket.close();
    }
  }

  #greet(hello: RelayMessage): string {
    const { chainId, signing } = this.#parts;
    if (hello.chainId !== chainId) {
      throw new OtherChainError(`the relay serves chain ${hello.chainId.slice(0, 40)}, and not ${chainId}`);
    }
    signing.meet(hello.signingId || chainId, chainId, false);
    for (const { after } of this.#channels.values()) {
      const history = new SigningPin(); // a saved cursor can be older than the reader
      history.take(after?.signingId ?? hello.signingId, chainId);
      history.take(hello.signingId, chainId);
    }
    return signing.take(hello.signingId, chainId);
  }

  #hear(message: RelayMessage, signingId: string): LiveUpdate | undefined {
    const { type, height, channel: name } = message;
    const [channel, leaving = 0] = [this.#channels.get(name), this.#leaving.get(name)];
    if (type === "heartbeat") {
      return { ...message, cursor: this.#reach({ height, signingId }) };
    }
    if (type === "unsubscribed" && this.#leaving.delete(name) && leaving > 1) {
      this.#leaving.set(name, leaving - 1);
    }
    if (!channel || leaving > 0) {
      return undefined;
    }
    if (type === "error") {
      if (LASTING.includes(message.code)) {
        this.#channels.delete(name);
      }
      throw new RelayError(message);
    }
    this.#parts.saw(height);
    return ["subscribed", "snapshot", "update", "ended", "stalled"].includes(type)
      ? channel.take(message, signingId)
      : undefined;
  }

  /** Moves on the channels that a heartbeat vouches for, and returns the earliest place of any. */
  #reach(heartbeat?: Cursor): Cursor | undefined {
    let earliest: Cursor | undefined;
    for (const channel of this.#channels.values()) {
      if (heartbeat && channel.subscribed) {
        channel.reach(heartbeat);
      }
      if (channel.after && (!earliest || channel.after.height < earliest.height)) {
        earliest = channel.after;
      }
    }
    return earliest;
  }

  /** Returns what a heartbeat says against the sources that this feed needs. */
  #stall({ postedStalled, provisionalStalled }: RelayMessage): string {
    const names = [...this.#channels.keys()];
    return (
      names.map((name) => (name.startsWith("provisional/") ? provisionalStalled : postedStalled)).find(Boolean) ?? ""
    );
  }
}

function isLasting(error: unknown): boolean {
  return error instanceof RestoredError || (error instanceof RelayError && LASTING.includes(error.code));
}
