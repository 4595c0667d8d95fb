/** What only lowers an account's risk waits for no verifier. */
import { ALL_MARKETS, type Operation } from "./operations.js";

/** The longest that a cancel waits behind an order for which no verifier has answered. */
export const READ_PATIENCE_MS = 1000;

const REVOCATIONS = ["revoke_key", "revoke_public_key", "revoke_grants", "sweep"];

const isCancel = ({ kind }: Operation) => kind === "cancel" || kind === "cancel_all";

export function onlyReduces(operations: readonly Operation[]): boolean {
  return operations.every((op) => isCancel(op) || REVOCATIONS.includes(op.kind));
}

export function leadingCancels(operations: readonly Operation[]): readonly Operation[] {
  const end = operations.findIndex((op) => !isCancel(op));
  return end < 0 ? operations : operations.slice(0, end);
}

/** Whether a cancel among some operations would remove an order that others place. */
export function covers(cancels: readonly Operation[], orders: readonly Operation[]): boolean {
  return orders.some(
    (order) =>
      (order.kind === "place_order" || order.kind === "replace") &&
      cancels.some((op) =>
        op.kind === "cancel_all"
          ? op.market === ALL_MARKETS || op.market === order.market
          : op.kind === "cancel" && op.market === order.market && op.orderId === order.orderId,
      ),
  );
}
