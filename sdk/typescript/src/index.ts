/**
 * The client of a Quayside exchange, for Node and browsers.
 *
 * A {@link Client} reads from verifiers, and a {@link Signer} sends one key's transactions to the sequencers.
 * Between them they take care of sequence numbers, batching, deadlines, back-off, failover and resending:
 *
 *     const client = await Client.connect({ sequencers, verifiers });
 *     const signer = await client.signer(await importKey(pem));
 *     const posted = await signer.execute(transfer(42, client.catalog.parseAmount("1,250.50 USD")));
 *
 * @module
 */
export { formatAccount, parseAccount } from "./account.js";
export { formatAddress, parseChecksummed, parseChecksummed as parseAddress } from "./address.js";
export { aliasesOf, invoiceOf, shortReference, tidyReference } from "./aliases.js";
export type { Book, Levels } from "./book.js";
export { Catalog, type Amount } from "./catalog.js";
export { Client, type ClientOptions } from "./client.js";
export type { CallOptions } from "./deadline.js";
export { checkOwner } from "./devkeys.js";
export {
  referenceOf,
  signTransaction,
  type Domain,
  type SignedTransaction,
  type UnsignedTransaction,
} from "./encoding.js";
export * from "./earmarks.js";
export * from "./errors.js";
export * as relay from "./gen/quayside/v1/relay_pb.js";
export * as sequencer from "./gen/quayside/v1/sequencer_pb.js";
export * as verifier from "./gen/quayside/v1/verifier_pb.js";
export { generatePem, importKey, type SigningKey } from "./keys.js";
export { accountChannel, type Cursor, type Live, type LiveAccount, type LiveUpdate } from "./live.js";
export * from "./operations.js";
export { type OpenOrder, OpenOrders } from "./orders.js";
export { Plan, type PlanTerms } from "./plan.js";
export { Reader, type FeedOptions, type NumberOptions, type ReaderOptions } from "./reader.js";
export { type SellOptions, signSale, type UnsignedSale } from "./sales.js";
export type { Foresight, Sent } from "./sent.js";
export type { SendOptions, Signer } from "./signer.js";
export type { Span, TradeOptions } from "./spans.js";
