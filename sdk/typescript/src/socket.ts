/** One connection to a relay. */
import { fromJsonString } from "@bufbuild/protobuf";
import { onDeadline } from "./deadline.js";
import { RelayError } from "./errors.js";
import { type RelayMessage, RelayMessageSchema } from "./gen/quayside/v1/relay_pb.js";

/** Over twice the longest that a relay goes without a heartbeat. */
const SILENCE_MS = 6000;
/** A WebSocket cannot be paused. So past this much it is closed, and the feed resumes once that has been read. */
const MAX_UNREAD_CHARACTERS = 16 << 20;

export type OpenSocket = (url: string) => WebSocket | Promise<WebSocket>;

export class RelaySocket {
  readonly #socket: WebSocket;
  readonly #unread: string[] = [];
  #characters = 0;
  #failure: Error | undefined;
  #wake: (() => void) | undefined;

  constructor(socket: WebSocket) {
    this.#socket = socket;
    socket.onerror = () => this.close(new Error("the connection failed"));
    socket.onclose = () => this.close(new Error("the connection was closed"));
    socket.onmessage = ({ data }) => {
      const text = String(data);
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
      this.#wake?.();
    }
  }

  send(request: object): void {
    if (!this.#failure) {
      this.#socket.send(JSON.stringify(request));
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
    const message = fromJsonString(RelayMessageSchema, text, { ignoreUnknownFields: true });
    if (message.type === "error" && !message.channel) {
      throw new RelayError(message);
    }
    return message;
  }
}
