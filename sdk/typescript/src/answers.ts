/** What is checked of every answer before it is decoded: its chain, its signing id and its size. */
import type { DescMessage, DescService } from "@bufbuild/protobuf";
import { BinaryReader } from "@bufbuild/protobuf/wire";
import { concatBytes } from "@noble/hashes/utils.js";
import { toError } from "./deadline.js";
import { OtherChainError } from "./errors.js";
import type { SigningPin } from "./signing.js";

const CHAIN_HEADER = "Quayside-Chain";
export const SIGNING_HEADER = "Quayside-Signing-Id";
/** The longest honest message, a page of a statement, has about 10 MB. */
const MAX_BYTES = 32 << 20;
/** An empty message within another takes two bytes to send, and hundreds to hold. A book has 200,000 at most. */
const MAX_PARTS = 1 << 19;
/** On a feed, a byte of flags and four of length come before each message. */
const PREFIX_BYTES = 5;
/** So much of an answer shows a slow line, and not a frozen node. */
const PROGRESS_BYTES = 16 << 10;

/** The chain whose answers a client takes. While it connects, it may not know the id yet. */
export interface Pin {
  chainId?: string;
}

/**
 * Returns a fetch that fails on an answer from another chain or history, or on one that is too large.
 * While a long answer arrives, it calls `progress` now and then.
 */
export function checkedFetch(
  service: DescService,
  pin: Pin,
  signing: SigningPin,
  fetch: typeof globalThis.fetch | undefined,
  progress: () => void,
): typeof globalThis.fetch {
  return async (url, init) => {
    const response = await (fetch ?? globalThis.fetch)(url, init);
    const wrong = wrongChain(response, pin) ?? wrongHistory(response, signing);
    if (wrong) {
      void response.body?.cancel().catch(() => undefined);
      throw wrong;
    }
    const called = (url instanceof Request ? url.url : String(url)).split("/").at(-1);
    const method = service.methods.find(({ name }) => name === called);
    const output = response.ok ? method?.output : undefined;
    const check = bounded(output, response.ok && method?.methodKind !== "unary", progress);
    // Node's fetch can forget its signal at a garbage collection, so the pipe is what closes the connection.
    const body = response.body?.pipeThrough(check, { signal: init?.signal ?? undefined });
    return new Response(body, { status: response.status, headers: [...response.headers] });
  };
}

/** An answer that names no chain, as one from a proxy or a firewall. Whatever its status, it is no node's verdict. */
export class ProxyError extends Error {
  constructor(
    readonly status: number,
    readonly headers: Headers,
  ) {
    super(`its answer (HTTP ${status}) names no chain, so it is not from a node, or from one that needs an upgrade`);
  }
}

function wrongChain({ headers, status }: Response, { chainId }: Pin): Error | undefined {
  const serves = headers.get(CHAIN_HEADER);
  if (serves === null) {
    return new ProxyError(status, headers);
  }
  if (chainId !== undefined && serves !== chainId) {
    return new OtherChainError(`the nodes serve chain ${serves.slice(0, 40)}, not ${chainId}`);
  }
  return undefined;
}

function wrongHistory({ headers, ok }: Response, pin: SigningPin): Error | undefined {
  const [told, chainId] = [headers.get(SIGNING_HEADER), headers.get(CHAIN_HEADER) ?? ""];
  try {
    // A refusal gives the caller nothing of that history, so it moves no pin.
    if (told !== null) {
      pin.meet(told, chainId, ok);
    }
  } catch (error) {
    return toError(error);
  }
  return undefined;
}

/** Passes on whole messages: a feed's one by one, and otherwise the body as one. */
function bounded(
  output: DescMessage | undefined,
  feed: boolean,
  progress: () => void,
): TransformStream<Uint8Array, Uint8Array> {
  let held: Uint8Array[] = [];
  let size = 0;
  let unreported = 0;
  let wanted = feed ? PREFIX_BYTES : Infinity;
  const checkSize = (bytes: number) => {
    if (bytes > MAX_BYTES) {
      throw new Error(`its answer has over ${MAX_BYTES} bytes`);
    }
  };
  const checkParts = (message: Uint8Array) => {
    if (output && message.length > 2 * MAX_PARTS && parts(output, message) > MAX_PARTS) {
      throw new Error(`its answer has over ${MAX_PARTS} parts`);
    }
  };
  const join = () => (held.length === 1 && held[0] ? held[0] : concatBytes(...held));
  return new TransformStream({
    transform(chunk, next) {
      held.push(chunk);
      size += chunk.length;
      unreported += chunk.length;
      if (unreported >= PROGRESS_BYTES) {
        unreported = 0;
        progress();
      }
      while (size >= wanted) {
        const bytes = join();
        held = [bytes];
        wanted = PREFIX_BYTES + new DataView(bytes.buffer, bytes.byteOffset).getUint32(1);
        checkSize(wanted);
        if (size >= wanted) {
          checkParts(bytes.subarray(PREFIX_BYTES, wanted));
          next.enqueue(bytes.subarray(0, wanted));
          [held, size, wanted] = [[bytes.subarray(wanted)], size - wanted, PREFIX_BYTES];
        }
      }
      checkSize(size);
    },
    flush(next) {
      const rest = join();
      if (!feed) {
        checkParts(rest);
      }
      next.enqueue(rest);
    },
  });
}

/** Counts the messages within one. */
function parts(of: DescMessage, bytes: Uint8Array): number {
  let count = 0;
  for (const reader = new BinaryReader(bytes); reader.pos < reader.len && count <= MAX_PARTS;) {
    const [number, wireType] = reader.tag();
    const inner = of.fields.find((field) => field.number === number)?.message;
    if (inner) {
      count += 1 + parts(inner, reader.bytes());
    } else {
      reader.skip(wireType, number);
    }
  }
  return count;
}
