import { bytesToHex } from "@noble/hashes/utils.js";
import { parseChecksummed } from "./address.js";
import { covers, isUrgent, leadingCancels, onlyReduces, type Rank, rankOf, READ_PATIENCE_MS } from "./cancels.js";
import type { Amount } from "./catalog.js";
import { type CallOptions, expired, Life, onDeadline, toError } from "./deadline.js";
import { refuseForbidden } from "./devkeys.js";
import { capped, encodeOperations, idOf, Messages, salted, withSignature } from "./encoding.js";
import { Expiry } from "./expiry.js";
import {
  ClosedError,
  InputError,
  NotTakenError,
  OutcomeError,
  UnconfirmedError,
  UnknownFateError,
  UnsoldError,
} from "./errors.js";
import { Refusal_Code } from "./gen/quayside/v1/sequencer_pb.js";
import type { Key, Sale, Transaction } from "./gen/quayside/v1/verifier_pb.js";
import type { SigningKey } from "./keys.js";
import { accountChannel, type Live } from "./live.js";
import { checkCall } from "./names.js";
import { ALL_MARKETS, cancel, cancelAll, type Operation, type Whole, withdraw } from "./operations.js";
import { Outbox } from "./outbox.js";
import { passHeaders } from "./pass.js";
import { findApprover, mayApprove, Plan, stepsDone, termsFor } from "./plan.js";
import type { Reader } from "./reader.js";
import { feeLimit, seekApproval, type SellOptions, tellsFate } from "./sales.js";
import { type Sent, Tracker } from "./sent.js";
import type { Sequencers } from "./sequencers.js";

/** One signer's transactions between `send` and posted. */
const MAX_IN_FLIGHT = 1 << 17;
/** Signatures in the making. Waiting for them also gives the network a turn, in a loop that only sends. */
const MAX_SIGNING = 256;
/** Calls to `send` that wait for room. */
const MAX_IN_LINE = 1 << 17;

const SIGNATURE_TAG_BYTES = 4;
const MAX_OPEN_ORDERS = 65_535n;
/** The orders that one transaction's work covers. */
const ORDERS_PER_CANCEL_ALL = 1023n;

export interface SendOptions extends CallOptions {
  /**
   * The last ledger block in which the transaction may take effect, or `"never"`. By default, one that places an
   * order expires within the chain's `inbox_blocks`, a minute. A new key or a grant has twice that, and any other never expires.
   */
  lastBlock?: Whole | "never";
}

interface Parts {
  reader: Reader;
  sequencers: Sequencers;
  clientLife: Life;
  key: SigningKey;
  entry: Key;
  /** The key's next sequence number. */
  next: bigint;
  signingId: string;
  /** Keys that must own nothing on this chain. */
  forbidden: ReadonlySet<string>;
  /** Its entry is only a sequencer's word. */
  onlyCancels?: boolean;
  /** The rules let a payment name its highest fee. */
  capsFees: boolean;
}

/** The next payment could be just the same. If this one is never posted, only a salt keeps that from getting its id. */
const isRepeatable = (op: Operation) => op.kind === "withdraw" || (op.kind === "transfer" && !op.reference);

/** A call to `send` that waits for its turn. */
interface Waiter {
  operations: readonly Operation[];
  /** It waits only because others do. */
  ready: boolean;
  /** Is called once, with nothing when its turn has come, or else with why it never will. */
  leave: (cause?: Error) => void;
}

/** Sends one key's transactions, in the order of the calls to `send`. Use a key from one signer at a time. */
export class Signer {
  readonly account: bigint;
  /** The key's index in the key table. */
  readonly key: bigint;
  readonly #parts: Parts;
  readonly #life: Life;
  readonly #messages: Messages;
  readonly #outbox: Outbox;
  readonly #expiry: Expiry;
  /** Oldest first. */
  readonly #line = new Set<Waiter>();
  #next: bigint;
  #signing = 0;
  /** Set while the line waits for news of the chain. It gives that up. */
  #stopAsking: (() => void) | undefined;
  /** That news is late, so cancels no longer wait in line. */
  #overdue = false;

  /** Use `Client.signer`. */
  constructor(parts: Parts) {
    const { reader, sequencers, clientLife, entry } = parts;
    this.account = entry.account;
    this.key = entry.index;
    this.#parts = parts;
    this.#next = parts.next;
    this.#expiry = new Expiry(reader);
    this.#messages = new Messages(parts.signingId, "T", entry.index);
    this.#life = new Life(clientLife.timeoutMs);
    const nothing = encodeOperations([cancel(ALL_MARKETS, 0)]);
    this.#outbox = new Outbox(reader, sequencers, this.#life, {
      signingId: parts.signingId,
      headers: passHeaders(parts.key, parts.signingId),
      signNothing: (sequence) => this.#sign(this.#messages.at(sequence, nothing)),
      madeRoom: () => this.#moveLine(),
      overtaken: async (signal) => {
        const { next } = await sequencers.nextSequence(this.key, signal);
        this.#next = next > this.#next ? next : this.#next;
      },
    });
    this.#life.onEnd(clientLife.onEnd((cause) => this.#life.end(cause)));
    this.#life.onEnd((cause) => this.#line.forEach(({ leave }) => leave(cause)));
  }

  /**
   * Returns a relay's feed of the signer's provisional account and any other channels. While it is being read, the
   * signer's transactions go over its connection too, and the loop may wait for their receipts. Whenever that
   * connection is down or is slow to answer, the signer sends what has no receipt straight to the sequencers.
   */
  live(...channels: string[]): Live {
    const live = this.#parts.reader.live(accountChannel(this.account), ...channels);
    live.connected = (socket) => (this.#outbox.socket = socket);
    return live;
  }

  /**
   * Numbers 1 to 256 operations as one transaction, and queues it. It waits while the queue is full, and now and
   * then for a verifier, to learn an order's expiry.
   * If it fails, the transaction was not sent.
   *
   * A cancel waits behind such an order for a second at most. Then it goes ahead, and the waiting orders that it covers
   * fail. The cancels that start a waiting transaction go ahead too, by themselves.
   * So does a revocation, and any new key or grant that it passes fails.
   *
   * If the options' time ends while every attempt has been refused, as under overload, the signer offers an empty
   * transaction under the same number. Its fate is unknown until one of the two is posted. Otherwise the signer
   * resends the same bytes until it knows, or is closed. It offers the same for what an overload holds up ahead of a
   * transaction of cancels, so that those get through.
   */
  async send(operations: Operation | readonly Operation[], options: SendOptions = {}): Promise<Sent> {
    checkCall(options, "lastBlock");
    const list = "kind" in operations ? [operations] : operations;
    const fee = this.#parts.capsFees ? this.#parts.reader.referenceFee : undefined;
    const encoded = encodeOperations(list.map((op) => capped(op, fee)));
    list.forEach((op) => this.#checkOwner(op));
    if (this.#parts.onlyCancels && !onlyReduces(list)) {
      throw new InputError("a canceller sends only cancels and revocations");
    }
    const admit = () =>
      this.#admit(
        encoded,
        rankOf(list),
        this.#expiry.lastBlock(list, options.lastBlock),
        unwanted,
        list.some(isRepeatable),
      );
    const { signal, timeoutMs = this.#life.timeoutMs } = options;
    const due = performance.now() + timeoutMs;
    const unwanted = () =>
      signal?.aborted ? toError(signal.reason) : performance.now() >= due ? expired(timeoutMs) : undefined;
    const cause = this.#life.cause() ?? unwanted();
    if (cause) {
      throw new NotTakenError(cause);
    }
    const ready = !this.#expiry.needsNews(list, options.lastBlock);
    if (!this.#stopAsking && !ready) {
      void this.#askForNews();
    }
    if (this.#line.size === 0 && this.#hasRoom()) {
      return admit();
    }
    if (this.#line.size >= MAX_IN_LINE) {
      throw new NotTakenError(new Error(`${MAX_IN_LINE} calls to send are waiting already; await each one`));
    }
    return new Promise((resolve, reject) => {
      const leave = (cause?: Error) => {
        stop();
        this.#line.delete(waiter);
        if (cause) {
          reject(new NotTakenError(cause));
        } else {
          resolve(new Promise((admitted) => admitted(admit()))); // which turns a throw into a rejection
        }
        if (this.#line.size === 0) {
          this.#stopAsking?.();
        }
      };
      const waiter = { operations: list, ready, leave };
      const stop = onDeadline(timeoutMs, signal, leave);
      this.#line.add(waiter);
      if (this.#overdue) {
        this.#overtake(waiter);
      }
    });
  }

  /** Sends a transaction and waits until it is posted. It fails with an `OutcomeError` unless all of it was `ok`. */
  async execute(operations: Operation | readonly Operation[], options?: SendOptions): Promise<Transaction> {
    checkCall(options, "lastBlock");
    // Sending and waiting share the one deadline.
    const posted = await this.#parts.clientLife.run(options, async (signal) => {
      const call = { signal, timeoutMs: Infinity };
      return (await this.send(operations, { ...call, lastBlock: options?.lastBlock })).outcome(call);
    });
    for (const [index, { outcome }] of posted.operations.entries()) {
      if (outcome !== "ok") {
        throw new OutcomeError(posted, index, outcome);
      }
    }
    return posted;
  }

  /**
   * Makes a plan of any number of operations for a second key to approve, and sends nothing. It is good for a week, or
   * until a later plan of this key has begun to run. It needs edition 4 of the rules.
   */
  async propose(operations: readonly Operation[], options: CallOptions & { approver?: Whole } = {}): Promise<Plan> {
    checkCall(options, "approver");
    const { approver, ...call } = options;
    operations.forEach((op) => this.#checkOwner(op));
    return new Plan(await termsFor(this.#parts.reader, this.#parts.entry, approver, call), operations);
  }

  /** Approves those steps of another key's plan that have not run, in place of this key's last approval. */
  async approve(plan: Plan, options: CallOptions = {}): Promise<Transaction> {
    checkCall(options);
    if (!mayApprove(plan, this.#parts.entry)) {
      throw new InputError(
        "this key cannot approve the plan: that takes a second one with full rights, and any that it names",
      );
    }
    return this.execute(plan.approval(await stepsDone(this.#parts.reader, plan, options)), options);
  }

  /**
   * Sends those steps of this key's approved plan that have not run. It returns their records, whose outcomes need not
   * all be `ok`. After any error it is safe to call again.
   */
  async submit(plan: Plan, options?: CallOptions): Promise<Transaction[]> {
    checkCall(options);
    if (plan.terms.sender !== this.key) {
      throw new InputError("only the key that has proposed a plan can send it");
    }
    const { reader, clientLife } = this.#parts;
    return clientLife.run(options, async (signal) => {
      const call = { signal, timeoutMs: Infinity };
      const done = await stepsDone(reader, plan, call);
      const approver = done < plan.steps.length ? await findApprover(reader, plan, done, call) : 0n;
      const [sent, records]: [Sent[], Transaction[]] = [[], []];
      try {
        for (let n = done; n < plan.steps.length; n++) {
          sent.push(await this.send(plan.step(n, approver), call));
        }
        for (const one of sent) {
          records.push(await one.outcome(call));
        }
      } catch (error) {
        const some = sent[0] && error instanceof NotTakenError && plan.steps.length - done > 1 && sent[0].id;
        throw some ? new UnknownFateError(some, new Error(`some steps may have run: ${error.message}`)) : error;
      }
      return records;
    });
  }

  /**
   * Withdraws to the key's own ledger address, and sells the withdrawal as `sellWithdrawal` does.
   * It withdraws nothing unless a quote within `maxFee` is approved.
   */
  async withdrawFast(amount: Amount, options: SellOptions): Promise<{ withdrawal: bigint; sale: Sale }> {
    checkCall(options, "maxFee", "approve");
    feeLimit((options as SellOptions | undefined)?.maxFee, amount.asset);
    const { reader, key, clientLife } = this.#parts;
    return clientLife.run(options, async (signal) => {
      const call = { signal, timeoutMs: Infinity };
      const limited = { ...call, maxFee: options.maxFee };
      let agreed: bigint;
      try {
        const [best] = await reader.quoteWithdrawal(amount, limited);
        await seekApproval(options.approve, best);
        agreed = best.price;
      } catch (error) {
        throw new NotTakenError(toError(error));
      }
      const posted = await this.execute(withdraw(key.publicKey, amount), call);
      const withdrawal = posted.operations[0]?.withdrawal?.number ?? 0n;
      const approve: SellOptions["approve"] = (quote) => quote.price === agreed || options.approve?.(quote);
      try {
        const terms = { ...limited, approve, signingId: reader.signingId };
        return { withdrawal, sale: await reader.sellWithdrawal(key, withdrawal, terms) };
      } catch (error) {
        // Whatever went wrong, the caller must learn that the withdrawal stands.
        throw tellsFate(error) ? error : new UnsoldError(withdrawal, toError(error));
      }
    });
  }

  /**
   * Cancels all of the account's orders in a market, or in all, however many there are, and waits for the outcome.
   * If no verifier gives their number at once, it sends enough for any account. If none gives the outcome either,
   * within 5 s of the posting, it fails with an `UnconfirmedError`.
   */
  async cancelEverything(market = ALL_MARKETS, options?: CallOptions): Promise<void> {
    checkCall(options);
    return this.#parts.clientLife.run(options, async (signal) => {
      const call = { signal, timeoutMs: Infinity };
      const first = await this.send(cancelAll(market), call);
      await this.#cancelRest(first, market, signal).catch(async (error: unknown) => {
        if (!(error instanceof NotTakenError)) {
          throw error;
        }
        await first.posted(call);
        const why = `it is posted, but orders may remain, since a further cancel failed: ${error.message}`;
        throw new UnknownFateError(first.id, new Error(why));
      });
    });
  }

  async #cancelRest(last: Sent, market: number, signal: AbortSignal): Promise<void> {
    const call = { signal, timeoutMs: Infinity };
    const brief = (times: number) => ({ signal, timeoutMs: times * READ_PATIENCE_MS });
    for (; ; last = await this.send(cancelAll(market), call)) {
      const account = await this.#parts.reader.account(this.account, brief(1)).catch(() => undefined);
      for (let more = (account?.openOrders ?? MAX_OPEN_ORDERS) / ORDERS_PER_CANCEL_ALL; more > 0n; more--) {
        last = await this.send(cancelAll(market), call);
      }
      await last.posted(call);
      const posted = await last.outcome(brief(5)).catch(async (error: unknown) => {
        if (!account && error instanceof UnknownFateError) {
          await last.posted(call); // which a restore may have undone meanwhile
          throw new UnconfirmedError(last.id);
        }
        return undefined;
      });
      const outcome = posted?.operations[0]?.outcome ?? "more";
      if (outcome === "ok") {
        return;
      } else if (posted && outcome !== "more" && outcome !== "out_of_work") {
        throw new OutcomeError(posted, 0, outcome);
      }
    }
  }

  /** Stops sending. What was accepted is still posted. */
  close(): void {
    this.#life.end(new ClosedError("the signer is closed"));
  }

  #checkOwner(op: Operation): void {
    const owner =
      op.kind === "withdraw" ? op.address : "publicKey" in op && op.kind !== "revoke_public_key" ? op.publicKey : "";
    refuseForbidden(this.#parts.forbidden, owner);
    if (op.kind === "withdraw" && owner !== this.#parts.key.publicKey) {
      parseChecksummed(owner);
    }
  }

  /** Holds up the line until a verifier has said where the chain is. */
  async #askForNews(): Promise<void> {
    const { signal, release } = this.#life.begin({ timeoutMs: Infinity });
    const patience = setTimeout(() => {
      this.#overdue = true;
      this.#line.forEach((waiter) => this.#overtake(waiter));
    }, READ_PATIENCE_MS);
    const stop = () => {
      clearTimeout(patience);
      this.#stopAsking = undefined;
      this.#overdue = false;
      release();
    };
    this.#stopAsking = stop;
    const news = await this.#expiry.refresh(signal).catch(toError);
    if (signal.aborted) {
      return;
    }
    stop();
    if (news instanceof Error) {
      this.#line.forEach(({ leave, ready, operations }) => leave(ready && isUrgent(operations) ? undefined : news));
    } else {
      this.#moveLine();
    }
  }

  /** Sends a waiter's cancels past the line. The orders before it that they cover would come after them, and so fail. */
  #overtake(waiter: Waiter): void {
    const whole = waiter.ready && isUrgent(waiter.operations);
    const cancels = whole ? waiter.operations : leadingCancels(waiter.operations);
    if (cancels.length === 0) {
      return;
    }
    for (const earlier of this.#line) {
      if (earlier === waiter) {
        break;
      } else if (covers(cancels, earlier.operations)) {
        earlier.leave(new Error("it was cancelled while it waited for a verifier"));
      }
    }
    if (whole) {
      waiter.leave();
    } else {
      this.#admit(encodeOperations(cancels), "cancels", 0n, () => undefined);
    }
  }

  #hasRoom(): boolean {
    return !this.#stopAsking && this.#outbox.size < MAX_IN_FLIGHT && this.#signing < MAX_SIGNING && !this.#life.cause();
  }

  #moveLine(): void {
    for (const { leave } of this.#line) {
      if (!this.#hasRoom()) {
        return;
      }
      leave();
    }
  }

  #admit(
    operations: number[],
    rank: Rank,
    lastBlock: bigint,
    unwanted: () => Error | undefined,
    repeatable = false,
  ): Sent {
    const sequence = this.#next++;
    // With no signAfresh, a key gives one message the same signature every time.
    const salts = !this.#parts.key.signAfresh || (repeatable && this.#parts.reader.chain.rulesEdition > 0);
    const message = this.#messages.at(sequence, salts ? salted(operations) : operations, lastBlock);
    const sent = new Tracker(idOf(message), this.key, sequence, this.#parts.reader, this.#parts.clientLife);
    // It would hold up those behind it until its deadline has passed. No node's word can withdraw one with no last block.
    const tooSoon = () =>
      lastBlock > 0n && sent.refusal?.refusal.code === Refusal_Code.TOO_SOON ? sent.refusal : undefined;
    this.#outbox.add(sent, rank, this.#sign(message, sent), () => tooSoon() ?? unwanted());
    return sent;
  }

  /** If the key fails to sign, no later number can be used either, so the signer stops. */
  async #sign(message: Uint8Array<ArrayBuffer>, sent?: Tracker): Promise<Uint8Array> {
    this.#signing++;
    try {
      const { key } = this.#parts;
      const signature = await (key.signAfresh ? key.signAfresh(message) : key.sign(message));
      if (sent) {
        sent.tag = bytesToHex(signature.subarray(0, SIGNATURE_TAG_BYTES));
      }
      return withSignature(message, signature);
    } catch (error) {
      this.#life.end(toError(error));
      return new Uint8Array();
    } finally {
      this.#signing--;
      this.#moveLine();
    }
  }
}
