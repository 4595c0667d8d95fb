/** What only lowers an account's risk waits for no verifier. */
import { ALL_MARKETS, type Operation } from "./operations.js";

/** The longest that a cancel waits behind an order for which no verifier has answered. */
export const READ_PATIENCE_MS = 1000;

const REVOCATIONS = ["revoke_key", "revoke_public_key", "revoke_grants", "sweep"];

const isCancel = ({ kind }: Operation) => kind === "cancel" || kind === "cancel_all";

export function onlyReduces(operations: readonly Operation[]): boolean {
  return operations.every((op) => isCancel(op) || REVOCATIONS.includes(op.kind));
}

export const givesRights = (op: Operation) =>
  ["add_key", "grant", "add_paying_key", "approve", "guard"].includes(op.kind) ||
  (op.kind === "keep_key" && op.add === true);

const endsRights = ({ kind }: Operation) => kind.startsWith("revoke_");

/** Whether a transaction only ends orders and rights, and so may pass the line. */
export function isUrgent(operations: readonly Operation[]): boolean {
  return operations.every(
    (op) => isCancel(op) || endsRights(op) || op.kind === "sweep" || (op.kind === "keep_key" && !op.add),
  );
}

/** What a transaction does when an overload has refused it and a cancel is behind. One that `stays` lowers a risk too. */
export type Rank = "yields" | "cancels" | "stays";

export function rankOf(operations: readonly Operation[]): Rank {
  const trips = (op: Operation) => op.kind === "cancel_after" && Number(op.lastBlock) === 1;
  if (operations.every(isCancel)) {
    return "cancels";
  }
  return isUrgent(operations) || operations.some((op) => endsRights(op) || trips(op)) ? "stays" : "yields";
}

export function leadingCancels(operations: readonly Operation[]): readonly Operation[] {
  const end = operations.findIndex((op) => !isCancel(op));
  return end < 0 ? operations : operations.slice(0, end);
}

/** Whether some operations may end an order or a right that earlier ones make. */
export function covers(later: readonly Operation[], earlier: readonly Operation[]): boolean {
  if (later.some(endsRights) && earlier.some(givesRights)) {
    return true; // only the chain knows which number is whose
  }
  return earlier.some(
    (order) =>
      (order.kind === "place_order" || order.kind === "replace") &&
      later.some((op) =>
        op.kind === "cancel_all"
          ? op.market === ALL_MARKETS || op.market === order.market
          : op.kind === "cancel" && op.market === order.market && op.orderId === order.orderId,
      ),
  );
}
