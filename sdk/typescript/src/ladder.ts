/** The checked copy of a book that a relay's messages give. */
import { type Levels, merged } from "./book.js";
import type { RelayMessage } from "./gen/quayside/v1/relay_pb.js";
import { OrderSide } from "./gen/quayside/v1/verifier_pb.js";

const CRC_TABLE = Uint32Array.from({ length: 256 }, (_, crc) => {
  for (let bit = 0; bit < 8; bit++) {
    crc = crc & 1 ? 0xedb88320 ^ (crc >>> 1) : crc >>> 1;
  }
  return crc;
});

/** The CRC-32 of each bid, a level of zeros, and each ask. A level is two numbers of 8 little-endian bytes. */
export function checksum({ bids, asks }: Levels): number {
  const levels = [...bids, { price: 0n, lots: 0n }, ...asks];
  const view = new DataView(new ArrayBuffer(16 * levels.length));
  levels.forEach(({ price, lots }, i) => {
    view.setBigUint64(16 * i, price, true);
    view.setBigUint64(16 * i + 8, lots, true);
  });
  return (
    ~new Uint8Array(view.buffer).reduce((crc, byte) => (CRC_TABLE[(crc ^ byte) & 255] ?? 0) ^ (crc >>> 8), -1) >>> 0
  );
}

export class Ladder {
  #book: Levels | undefined;
  #sequence = 0n;

  /** Returns the book after a message. It throws unless that is the relay's. */
  take(message: RelayMessage): Levels {
    const { type, channel, sequence } = message;
    const before = type === "snapshot" ? { bids: [], asks: [] } : sequence === this.#sequence + 1n && this.#book;
    if (!before) {
      throw new Error(`it sent message ${sequence} of ${channel} after ${this.#sequence}`);
    }
    const book = {
      bids: merged(before.bids, OrderSide.BUY, message.bids),
      asks: merged(before.asks, OrderSide.SELL, message.asks),
    };
    if (checksum(book) !== message.checksum) {
      throw new Error(`message ${sequence} of ${channel} does not give the book that its checksum names`);
    }
    [this.#book, this.#sequence] = [book, sequence];
    return book;
  }
}
