import { create } from "@bufbuild/protobuf";
import type { Client } from "@connectrpc/connect";
import { hexToBytes } from "@noble/hashes/utils.js";
import type { Rank } from "./cancels.js";
import { type Life, onDeadline, sleep, toError } from "./deadline.js";
import { NotTakenError, RefusalError, UnknownFateError } from "./errors.js";
import {
  Receipt_Status,
  type Refusal,
  Refusal_Code,
  RefusalSchema,
  type SequencerService,
  type SubmitResponse,
} from "./gen/quayside/v1/sequencer_pb.js";
import type { Reader } from "./reader.js";
import { HEDGE_MS, type Hedged, hedged } from "./hedge.js";
import { backoffMs } from "./nodes.js";
import { PASS_HEADER } from "./pass.js";
import { advisedWaitMs, type Attempt, ATTEMPT_MS, fromProxy, isFinal, otherChain, restored } from "./ring.js";
import type { Tracker } from "./sent.js";
import type { Sequencers } from "./sequencers.js";
import { type RelaySocket, SPENT } from "./socket.js";

/** Limits of one request, within the sequencer's 4,096 transactions and 1 MiB. */
const REQUEST_TRANSACTIONS = 4096;
const REQUEST_BYTES = 960 << 10;
const LEAST_REQUEST_BYTES = 4 << 10;
/** The status with which a proxy refuses a request for its size. */
const TOO_LARGE = 413;
const BYTES_PER_FIELD = 4;
/**
 * This many blocks after its acceptance, a transaction that no mark has covered is sent again.
 * The answer settles it even if the marks come from a node that is cut off.
 */
const OVERDUE_BLOCKS = 4;
const SOONEST_OVERDUE_MS = 1000;
const NEVER_PASSES = [Refusal_Code.MALFORMED, Refusal_Code.BAD_SIGNATURE, Refusal_Code.REVOKED_KEY];

/** A transaction between `send` and posted. */
interface Flight {
  sent: Tracker;
  rank: Rank;
  /** Absent while it is being signed. */
  bytes?: Uint8Array;
  /** Says why the caller no longer wants it, if so. */
  unwanted: () => Error | undefined;
  /** A node may have its bytes, whatever that node said. */
  left: boolean;
  /** It has cut short a wait, which it may do once: a request that has shrunk may never reach it. */
  hurried?: boolean;
  /** Some attempt was not plainly refused. */
  doubtful: boolean;
  ticket: bigint;
  log: bigint;
  due: number;
}

interface Owner {
  signingId: string;
  headers: Headers;
  /** Signs a transaction that does nothing but use up a number. */
  signNothing(sequence: bigint): Promise<Uint8Array>;
  madeRoom(): void;
  /** Another user of the key has taken some of its numbers. */
  overtaken(signal: AbortSignal): Promise<void>;
}

/**
 * Carries one key's transactions until they are posted. It keeps one request open at a time, with all that has been
 * signed since the last, so batches grow with the load. It never signs the same operations again.
 */
export class Outbox {
  /** The connection of the signer's live feed, which is tried first. */
  socket: RelaySocket | undefined;
  /** Not accepted, in sequence order. */
  #waiting: Flight[] = [];
  /** Not posted, in sequence order. */
  #accepted: Flight[] = [];
  /** Fetch shows no progress of an upload, so on a slow line requests shrink until they fit a node's time. */
  #last = { ms: 0, size: 0 };
  #requestBytes = REQUEST_BYTES;
  /** The id in the last mark that had one. */
  #markLog = 0n;
  /** Requests in a row of which an overload took nothing. */
  #overloads = 0;
  #running = false;
  #wake: (() => void) | undefined;
  readonly #signingId: Uint8Array;

  constructor(
    private readonly reader: Reader,
    private readonly sequencers: Sequencers,
    private readonly life: Life,
    private readonly owner: Owner,
  ) {
    this.#signingId = hexToBytes(owner.signingId);
    life.onEnd((cause) => this.#abandon(cause));
  }

  get size(): number {
    return this.#waiting.length + this.#accepted.length;
  }

  add(sent: Tracker, rank: Rank, signing: Promise<Uint8Array>, unwanted: Flight["unwanted"]): void {
    const flight: Flight = { sent, rank, unwanted, left: false, doubtful: false, ticket: 0n, log: 0n, due: 0 };
    sent.lastCall = () => this.#giveUpIfUnwanted(flight);
    this.#waiting.push(flight);
    void this.#fill(flight, signing);
    if (!this.#running) {
      void this.#run();
    }
  }

  async #fill(flight: Flight, signing: Promise<Uint8Array>): Promise<void> {
    flight.bytes = undefined;
    flight.bytes = await signing;
    this.#wake?.();
  }

  /** Runs only while there is something to carry, so that an idle signer holds no timer or socket. */
  async #run(): Promise<void> {
    this.#running = true;
    const { signal, release } = this.life.begin({ timeoutMs: Infinity });
    const stopMarks = this.sequencers.onMark(() => {
      this.#passMark();
      this.#wake?.();
    });
    try {
      while (this.size > 0 && !signal.aborted) {
        this.#passMark();
        this.#requeueOverdue();
        if (this.#waiting[0]?.bytes) {
          const after = await this.sequencers.ring.call(signal, (...attempt) => this.#submit(...attempt));
          if (after.overtaken) {
            await this.owner.overtaken(signal);
          }
          if (after.overloaded) {
            await this.#makeWay(after.pauseMs, signal);
          } else if (after.pauseMs > 0) {
            await sleep(after.pauseMs, signal);
          }
        } else if (this.size > 0) {
          await this.#idle(this.#accepted[0]?.due ?? Infinity, signal);
        }
      }
    } catch (error) {
      this.life.end(toError(error));
    } finally {
      this.#running = false;
      stopMarks();
      release();
    }
  }

  /**
   * Overloaded sequencers keep room for cancels, but a key's numbers must be used in turn. So what they have refused
   * makes way for a cancel that is behind it. This waits for as long as they advise, unless one can get through sooner.
   */
  async #makeWay(advisedMs: number, signal: AbortSignal): Promise<void> {
    for (const due = performance.now() + (this.#putBack() ? 0 : advisedMs); !signal.aborted;) {
      const { ahead, untried } = this.#inTheWay();
      if (ahead.length > 0 || untried || performance.now() >= due) {
        const why = new Error("the sequencers were overloaded, and it made way for a later cancel");
        await Promise.all(ahead.map((flight) => this.#giveUp(flight, why))); // so that they leave with the cancel
        return;
      }
      await this.#idle(due, signal);
    }
  }

  /** Is for those that were sent again only because no mark had covered them. An overload makes marks late. */
  #putBack(): boolean {
    const end = this.#waiting.findIndex(({ ticket }) => ticket === 0n);
    const due = this.#overdueAt();
    const overdue = this.#waiting.splice(0, end < 0 ? Infinity : end).map((flight) => Object.assign(flight, { due }));
    this.#accepted = this.#accepted.concat(overdue);
    return overdue.length > 0;
  }

  #overdueAt(): number {
    return performance.now() + Math.max(OVERDUE_BLOCKS * Number(this.reader.chain.blockTimeMs), SOONEST_OVERDUE_MS);
  }

  /** Returns what is ahead of the last cancel that a request can bring in, and whether such a cancel is new. */
  #inTheWay(): { ahead: Flight[]; untried: boolean } {
    const passed = [];
    let count = 0;
    let untried = false;
    for (const flight of this.#waiting.slice(0, REQUEST_TRANSACTIONS)) {
      if (!flight.bytes) {
        break;
      } else if (flight.sent.settled || flight.sent.withdrawn) {
        continue;
      } else if (flight.rank === "cancels") {
        count = passed.length;
        untried ||= !flight.left && !flight.hurried;
        flight.hurried = true;
      } else if (flight.rank === "stays") {
        break;
      } else {
        passed.push(flight);
      }
    }
    return { ahead: passed.slice(0, count), untried };
  }

  async #idle(due: number, signal: AbortSignal): Promise<void> {
    let stop: (() => void) | undefined;
    await new Promise<void>((wake) => {
      this.#wake = wake;
      stop = onDeadline(Math.max(due - performance.now(), 0), signal, () => wake());
    });
    stop?.();
  }

  #passMark(): void {
    const { mark } = this.sequencers;
    const uncovered = this.#accepted.findIndex(({ log, ticket }) => log !== mark?.logId || ticket > mark.ticket);
    const covered = this.#accepted.splice(0, uncovered < 0 ? Infinity : uncovered);
    if (covered.length > 0) {
      this.reader.heard(mark?.height);
      covered.forEach(({ sent }) => sent.settle("posted"));
      this.owner.madeRoom();
    }
    if (mark?.logId && mark.logId !== this.#markLog) {
      const [oldest] = this.#accepted;
      if (this.#markLog && oldest && oldest.log !== mark.logId) {
        oldest.due = 0; // no mark will cover the old log's tickets
      }
      this.#markLog = mark.logId;
    }
  }

  #requeueOverdue(): void {
    if (performance.now() >= (this.#accepted[0]?.due ?? Infinity)) {
      this.#waiting = this.#accepted.concat(this.#waiting);
      this.#accepted = [];
    }
  }

  /** Tells everyone who waits what is known of their transaction. */
  #abandon(cause: Error): void {
    for (const { sent, left } of this.#accepted.concat(this.#waiting)) {
      sent.settle(left ? new UnknownFateError(sent.id, cause, sent) : new NotTakenError(cause));
    }
  }

  /** Returns the signed transactions at the head of the queue that fit in one request. */
  #nextBatch(): { batch: Flight[]; transactions: Uint8Array[]; size: number } {
    const transactions = [];
    let size = 0;
    for (const flight of this.#waiting) {
      if (!flight.bytes || transactions.length === REQUEST_TRANSACTIONS || size >= this.#requestBytes) {
        break;
      }
      transactions.push(flight.bytes);
      size += flight.bytes.length + BYTES_PER_FIELD;
    }
    return { batch: this.#waiting.slice(0, transactions.length), transactions, size };
  }

  /**
   * Swaps a transaction whose time is up, and that no node admits to having, for one that does nothing. If it has
   * left, only the chain can tell which of the two runs. Later transactions keep their numbers: signing them again
   * under lower ones would let a dishonest sequencer post both copies.
   */
  #giveUpIfUnwanted(flight: Flight): void {
    const { sent } = flight;
    const cause = flight.bytes && !flight.doubtful && !sent.settled && !sent.withdrawn ? flight.unwanted() : undefined;
    if (cause) {
      void this.#giveUp(flight, cause);
    }
  }

  #giveUp(flight: Flight, cause: Error): Promise<void> {
    const { sent } = flight;
    if (flight.left) {
      sent.withdrawn = sent.refusal ?? cause;
    } else {
      sent.settle(new NotTakenError(cause));
    }
    return this.#fill(flight, this.owner.signNothing(sent.sequence));
  }

  /** Sends the head of the queue to one node. It throws, which sends it to the next, if that node took nothing. */
  async #submit(node: Client<typeof SequencerService>, call: Attempt, turn: number): Promise<Aftermath> {
    call.signal.throwIfAborted();
    this.#requeueOverdue();
    this.#waiting.slice(0, REQUEST_TRANSACTIONS).forEach((flight) => this.#giveUpIfUnwanted(flight));
    const { batch, transactions, size } = this.#nextBatch();
    if (batch.length === 0) {
      return { overtaken: false, pauseMs: 0 };
    }
    // While the request is open, any of them may be taken.
    const fresh = batch.filter((flight) => !flight.doubtful);
    fresh.forEach((flight) => (flight.left = flight.doubtful = true));
    const began = performance.now();
    const submit = (to: typeof node, signal: AbortSignal) =>
      to.submit({ chainId: this.#signingId, transactions }, { signal, headers: this.owner.headers });
    const socket = this.socket?.takes(transactions) ? this.socket : undefined;
    const pass = this.owner.headers.get(PASS_HEADER) ?? "";
    const { answer, other } = await hedged(
      call.signal,
      // On a slow line, two copies of a large request would only hold each other up.
      HEDGE_MS + 2 * this.#last.ms * Math.max(1, size / Math.max(this.#last.size, LEAST_REQUEST_BYTES)),
      {
        own: (signal) => (socket ? socket.submit(transactions, pass, signal) : submit(node, signal)),
        spare: (signal) =>
          socket
            ? { answer: submit(node, signal), stay: () => undefined }
            : this.sequencers.ring.callNext(turn, (next) => submit(next, signal)),
      },
      ({ receipts }) =>
        receipts.length === batch.length
          ? receipts.filter(({ status }) => SPENT.includes(status)).length / batch.length
          : 0,
    );
    this.#last = { ms: performance.now() - began, size };
    const untaken = new Set(batch.filter((_, i) => tookNothing(other, i)));
    const certain = fresh.filter((flight) => untaken.has(flight));
    if (answer.status === "rejected") {
      certain.forEach((flight) => (flight.doubtful = !turnedAway(answer.reason)));
      if (call.signal.aborted || fromProxy(answer.reason)?.status === TOO_LARGE) {
        this.#requestBytes = Math.max(size / 4, LEAST_REQUEST_BYTES);
      }
      throw answer.reason;
    }
    const response = answer.value;
    if (response.tryAnother) {
      this.sequencers.ring.leave(turn);
    }
    if (size >= this.#requestBytes && performance.now() - began < ATTEMPT_MS / 4) {
      this.#requestBytes = Math.min(2 * this.#requestBytes, REQUEST_BYTES);
    }
    if (response.receipts.length !== batch.length) {
      throw new Error(`it gave ${response.receipts.length} receipts for ${batch.length} transactions`);
    }
    certain.forEach((flight) => (flight.doubtful = false));
    const { again, overtaken } = this.#take(batch, response);
    const refusal = again[0]?.sent.refusal?.refusal;
    if (refusal && this.#isHopeless(refusal)) {
      this.life.end(new RefusalError(refusal));
    } else if (refusal?.code === Refusal_Code.SEQUENCE_GAP && this.#accepted[0]) {
      this.#accepted[0].due = 0; // the sequencers have lost what they accepted, as when restored from a backup
    }
    const why = refusal ? new RefusalError(refusal) : new Error("it cannot tell whether it took the transaction");
    if (refusal?.code === Refusal_Code.OVERLOADED) {
      this.#overloads = again.length < batch.length ? 0 : this.#overloads + 1;
      return { overtaken, overloaded: true, pauseMs: Math.max(backoffMs(this.#overloads), advisedWaitMs(why)) };
    } else if (again.length < batch.length) {
      this.#overloads = 0;
      return { overtaken, pauseMs: advisedWaitMs(why) };
    }
    throw why;
  }

  /** Acts on a request's receipts, and leaves what must be sent again at the head of the queue. */
  #take(batch: Flight[], { receipts, logId }: SubmitResponse) {
    const again: Flight[] = [];
    const due = this.#overdueAt();
    let overtaken = false;
    for (const [i, flight] of batch.entries()) {
      const receipt = receipts[i];
      const { sent } = flight;
      sent.refusal = undefined;
      if (receipt && SPENT.includes(receipt.status)) {
        sent.foresee(receipt, logId);
        const first = receipt.status !== Receipt_Status.USED && !receipt.repeated;
        overtaken ||= !first && !flight.doubtful;
      }
      switch (receipt?.status) {
        case Receipt_Status.ACCEPTED:
          this.#accepted.push(Object.assign(flight, { doubtful: true, ticket: receipt.ticket, log: logId, due }));
          sent.accept();
          break;
        case Receipt_Status.POSTED:
          this.reader.heard(receipt.height);
          sent.settle("posted");
          break;
        case Receipt_Status.USED:
          sent.settle("used");
          break;
        case Receipt_Status.REFUSED:
          sent.refusal = new RefusalError(receipt.refusal ?? create(RefusalSchema));
          again.push(flight);
          break;
        default:
          flight.doubtful = true;
          again.push(flight);
      }
    }
    this.#waiting.splice(0, batch.length, ...again);
    this.owner.madeRoom();
    return { again, overtaken };
  }

  #isHopeless({ code }: Refusal): boolean {
    // With nothing accepted, the numbers that are missing are not this signer's to resend.
    return NEVER_PASSES.includes(code) || (code === Refusal_Code.SEQUENCE_GAP && this.#accepted.length === 0);
  }
}

/** What is left to do after a request that a node took part of, or was too full for. */
interface Aftermath {
  overtaken: boolean;
  overloaded?: boolean;
  pauseMs: number;
}

/** Whether an honest node took nothing of a call that failed so. */
function turnedAway(error: unknown): boolean {
  return isFinal(error) || otherChain(error) !== undefined || restored(error) !== undefined;
}

/** Whether a request's other call, if it had one, cannot have taken one of its transactions. */
function tookNothing(other: Hedged<SubmitResponse>["other"], index: number): boolean {
  if (other?.status === "fulfilled") {
    return other.value.receipts[index]?.status === Receipt_Status.REFUSED;
  }
  return !other || (other.status === "rejected" && turnedAway(other.reason));
}
