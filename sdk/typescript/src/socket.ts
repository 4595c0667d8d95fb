/** One connection to a relay. */
import { create, fromJsonString } from "@bufbuild/protobuf";
import { base64Encode } from "@bufbuild/protobuf/wire";
import { onDeadline, toError } from "./deadline.js";
import { RelayError } from "./errors.js";
import { type RelayMessage, RelayMessageSchema } from "./gen/quayside/v1/relay_pb.js";
import {
  Receipt_Status,
  Refusal_Code,
  RefusalSchema,
  type SubmitResponse,
  SubmitResponseSchema,
} from "./gen/quayside/v1/sequencer_pb.js";

/** Over twice the longest that a relay goes without a heartbeat. */
const SILENCE_MS = 6000;
/** A WebSocket cannot be paused. So past this much it is closed, and the feed resumes once that has been read. */
const MAX_UNREAD_CHARACTERS = 16 << 20;
/** A request that is larger than a relay takes goes straight to the sequencers. */
const MAX_TRANSACTIONS = 256;
const MAX_BYTES = 44 << 10;
/** All do for this long, after one that the relay did not settle. */
const REST_MS = 2000;

const parse = (text: string) => fromJsonString(RelayMessageSchema, text, { ignoreUnknownFields: true });

export const SPENT = [Receipt_Status.ACCEPTED, Receipt_Status.POSTED, Receipt_Status.USED];

export type OpenSocket = (url: string) => WebSocket | Promise<WebSocket>;

export class RelaySocket {
  readonly #socket: WebSocket;
  readonly #unread: string[] = [];
  #characters = 0;
  #failure: Error | undefined;
  #wake: (() => void) | undefined;
  #lastId = 0n;
  /** Is set while that request awaits its receipts. */
  #answer: ((receipts: RelayMessage | Error) => void) | undefined;
  #restEnds = 0;

  constructor(socket: WebSocket) {
    this.#socket = socket;
    socket.onerror = () => this.close(new Error("the connection failed"));
    socket.onclose = () => this.close(new Error("the connection was closed"));
    socket.onmessage = ({ data }) => {
      const text = String(data);
      if (this.#answer && text.includes('"receipts"')) {
        this.#deliver(text);
      }
      if (!this.#failure) {
        this.#unread.push(text);
        this.#characters += text.length;
        this.#wake?.();
      }
      if (this.#characters > MAX_UNREAD_CHARACTERS) {
        this.close(new Error("the feed was read too slowly"));
      }
    };
  }

  close(cause = new Error("the connection is no longer wanted")): void {
    if (!this.#failure) {
      this.#failure = cause;
      this.#socket.close();
      this.#answer?.(new Error(`the relay's connection ended: ${cause.message}`));
      this.#wake?.();
    }
  }

  send(request: object): void {
    if (!this.#failure) {
      this.#socket.send(JSON.stringify(request));
    }
  }

  takes(transactions: Uint8Array[]): boolean {
    const bytes = transactions.reduce((sum, { length }) => sum + length, 0);
    const fits = transactions.length <= MAX_TRANSACTIONS && bytes <= MAX_BYTES;
    return fits && !this.#failure && performance.now() >= this.#restEnds;
  }

  /** Stands in for a sequencer. The answer does not wait for the feed's loop, which may be waiting for it. */
  async submit(transactions: Uint8Array[], pass: string, signal: AbortSignal): Promise<SubmitResponse> {
    const id = ++this.#lastId;
    const answered = new Promise<RelayMessage | Error>((answer) => (this.#answer = answer));
    this.send({ id: id.toString(), transactions: transactions.map((bytes) => base64Encode(bytes)), pass });
    const answer = await answered.finally(onDeadline(SILENCE_MS, signal, (cause) => this.#answer?.(cause)));
    this.#answer = id === this.#lastId ? undefined : this.#answer;
    if (
      answer instanceof Error ||
      answer.receipts.length !== transactions.length ||
      !answer.receipts.every(({ status }) => SPENT.includes(status))
    ) {
      this.#restEnds = performance.now() + REST_MS;
    }
    if (answer instanceof Error) {
      throw answer;
    }
    // Only a sequencer's own refusal may stop the signer, or make it wait.
    for (const receipt of answer.receipts.filter(({ status }) => status === Receipt_Status.REFUSED)) {
      const message = `a relay says: ${receipt.refusal?.message ?? ""}`;
      receipt.refusal = create(RefusalSchema, { code: Refusal_Code.UNAVAILABLE, message });
    }
    return create(SubmitResponseSchema, { receipts: answer.receipts, logId: answer.logId });
  }

  #deliver(text: string): void {
    try {
      const message = parse(text);
      if (message.type === "receipts" && message.id === this.#lastId) {
        this.#answer?.(message);
      }
    } catch (error) {
      this.close(toError(error));
    }
  }

  /** Returns the next message. It throws once there can be no more. */
  async read(signal: AbortSignal): Promise<RelayMessage> {
    if (this.#unread.length === 0 && !this.#failure) {
      const woken = new Promise<void>((wake) => (this.#wake = wake));
      await woken.finally(onDeadline(SILENCE_MS, signal, (cause) => this.close(cause)));
    }
    signal.throwIfAborted();
    const text = this.#unread.shift();
    if (text === undefined) {
      throw this.#failure ?? new Error("the connection has ended");
    }
    this.#characters -= text.length;
    const message = parse(text);
    if (message.type === "error" && !message.channel) {
      throw new RelayError(message);
    }
    return message;
  }
}
