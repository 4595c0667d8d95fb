import { bytesToHex } from "@noble/hashes/utils.js";
import { type Life, sleep, toError } from "./deadline.js";
import { isNotFound } from "./errors.js";
import { type PostedMark, SequencerService } from "./gen/quayside/v1/sequencer_pb.js";
import { shuffled } from "./nodes.js";
import { type Link, Ring } from "./ring.js";
import { SigningPin } from "./signing.js";

/** How long the stream of marks stays open after its last listener has left. It keeps a Node process alive. */
const LINGER_MS = 250;

/** A client's gateways and sequencers, and the one stream of posted marks that its signers share. */
export class Sequencers {
  readonly ring: Ring<typeof SequencerService>;
  /** The newest mark: every ticket of its log up to its own is posted. */
  mark: PostedMark | undefined;
  readonly #link: Link;
  readonly #listeners = new Set<() => void>();
  #closeStream: (() => void) | undefined;
  #lingering: ReturnType<typeof setTimeout> | undefined;

  constructor(
    addresses: readonly string[],
    gateways: readonly string[],
    verifiers: Link,
    private readonly life: Life,
  ) {
    // They have a pin of their own, so that their word cannot stop a read.
    const link = (this.#link = { ...verifiers, signing: new SigningPin(verifiers.signing) });
    this.ring =
      gateways.length > 0
        ? new Ring("sequencer", SequencerService, [...shuffled(gateways), ...shuffled(addresses)], link, 0)
        : new Ring("sequencer", SequencerService, addresses, link);
  }

  /** Returns a key's next number, and the signing id under which it counts. */
  nextSequence(key: bigint, signal: AbortSignal): Promise<{ next: bigint; signingId: string }> {
    return this.ring.call(signal, async (node, call) => {
      const { sequences, signingId } = await node.nextSequence({ keys: [key] }, call).catch((error: unknown) => {
        // A verifier has seen the key, so a node that has not is only behind.
        throw isNotFound(error) ? new Error(toError(error).message) : error;
      });
      if (sequences[0] === undefined) {
        throw new Error("it gave no sequence number");
      }
      return {
        next: sequences[0],
        signingId: this.#link.signing.take(bytesToHex(signingId), this.#link.pin.chainId ?? ""),
      };
    });
  }

  /** Returns a page of a public key's entries, by a sequencer's word. */
  findSigner(publicKey: string, fromIndex: bigint, signal: AbortSignal) {
    return this.ring.call(signal, (node, call) => node.findSigner({ publicKey, fromIndex }, call));
  }

  /** Calls listener at each mark, until the result is called. */
  onMark(listener: () => void): () => void {
    clearTimeout(this.#lingering);
    this.#listeners.add(listener);
    if (!this.#closeStream) {
      const { signal, release } = this.life.begin({ timeoutMs: Infinity });
      this.#closeStream = release;
      void this.#watch(signal);
    }
    return () => {
      if (this.#listeners.delete(listener) && this.#listeners.size === 0) {
        this.#lingering = setTimeout(() => {
          this.#closeStream?.();
          this.#closeStream = undefined;
        }, LINGER_MS);
      }
    };
  }

  async #watch(signal: AbortSignal): Promise<void> {
    while (!signal.aborted) {
      const turn = this.ring.turn;
      try {
        for await (const mark of this.ring.follow(signal, (node, call) => node.watchPosted({}, call))) {
          this.mark = mark;
          this.#listeners.forEach((listener) => listener());
          if (this.ring.turn !== turn) {
            break; // the signers have left this node, which may be cut off and sending old marks
          }
        }
      } catch {
        await sleep(LINGER_MS, signal); // signers also resend when no mark comes
      }
    }
  }
}
