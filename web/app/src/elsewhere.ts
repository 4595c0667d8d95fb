/** Finds what another phone has done lately, or this one before it lost its data. act.ts knows of the rest. */
import { isDropped, isNotFound, type Operation, verifier } from "@tidewell/quayside";
import { isRecent } from "./act.js";
import type { Session } from "./session.js";

type Line = verifier.StatementLine;
type Placing = Operation & { kind: "place_order" };

/** A statement's latest lines are read in these sizes, until they reach back far enough. A verifier gives no more. */
const PAGE_LINES = [200, 3000, 50_000];
/** Each order that may be the same takes a read. */
const MOST_ORDERS = 50;

export interface Repeated {
  what: string;
  timeMs: bigint;
}

/** Newest first. */
async function recentLines({ client, account }: Session): Promise<Line[]> {
  let recent: Line[] = [];
  for (const limit of PAGE_LINES) {
    const { lines } = await client.statement(account, { latest: true, limit });
    recent = lines.filter(({ height }) => isRecent(client, height));
    if (recent.length < limit) {
      break;
    }
  }
  return recent.reverse();
}

async function placedElsewhere(session: Session, op: Placing): Promise<bigint | undefined> {
  const { client, account, actions } = session;
  const [lines, { orders }] = await Promise.all([recentLines(session), client.orders(account, { market: op.market })]);
  const side = op.side === "buy" ? verifier.OrderSide.BUY : verifier.OrderSide.SELL;
  const fills = lines.flatMap(({ fill }) => (fill?.market === op.market ? [{ ...fill, id: fill.orderId }] : []));
  const open = orders.filter(({ price }) => price === BigInt(op.price));
  const ids = new Set(
    [...open, ...fills].filter((one) => one.side === side && one.lots <= op.lots).map(({ id }) => id),
  );
  for (const own of actions.flatMap(({ operations }) => operations)) {
    if (own.kind === "place_order" && own.market === op.market) {
      ids.delete(own.orderId);
    }
  }
  const read = (id: number) =>
    client.order(account, op.market, id).catch((error: unknown) => {
      if (!isDropped(error) && !isNotFound(error)) {
        throw error;
      }
    });
  for (const found of await Promise.all([...ids].slice(0, MOST_ORDERS).map(read))) {
    const [first] = found?.events ?? [];
    // A market order's worst price moves with the book.
    const priced = op.timeInForce === "ioc" || found?.order?.price === BigInt(op.price);
    if (first && priced && found?.size === BigInt(op.lots) && isRecent(client, first.height)) {
      return first.timeMs;
    }
  }
  return undefined;
}

/** The latest payment, release, withdrawal or order that equals an operation, and has no receipt on this phone. */
export async function doneElsewhere(session: Session, op?: Operation): Promise<Repeated | undefined> {
  if (op?.kind === "place_order") {
    const timeMs = await placedElsewhere(session, op);
    return timeMs === undefined ? undefined : { what: "placed the same order", timeMs };
  }
  const isUnknown = (line: Line) => !session.actions.some(({ transactionId }) => transactionId === line.transactionId);
  if (op?.kind === "release_earmark") {
    const line = (await recentLines(session)).find(
      (line) =>
        line.earmark?.payer === BigInt(op.payer) &&
        line.earmark.reference === op.reference &&
        ["transfer", "release"].includes(line.reason) &&
        line.earmarkStep === BigInt(op.amount) &&
        isUnknown(line),
    );
    const other =
      line?.earmark?.arbiter === undefined ? "" : line.reason === "release" ? "or the payer " : "or the arbiter ";
    return line && { what: `${other}released the same amount`, timeMs: line.timeMs };
  }
  if (op?.kind !== "transfer" && op?.kind !== "withdraw") {
    return undefined;
  }
  // The chain itself tells two invoices apart.
  const alike = ({ reason, counterparty, reference }: Line) =>
    op.kind === "withdraw"
      ? reason === "withdrawal"
      : reason === "transfer" && counterparty === BigInt(op.account) && !(op.reference && reference);
  const line = (await recentLines(session)).find(
    (line) => alike(line) && line.asset === op.asset && line.debit === BigInt(op.amount) && isUnknown(line),
  );
  const what = op.kind === "withdraw" ? "withdrew the same amount" : "paid this account the same amount";
  return line && { what, timeMs: line.timeMs };
}
