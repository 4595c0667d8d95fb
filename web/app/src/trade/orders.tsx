import { ALL_MARKETS, cancel, cancelAll, verifier } from "@tidewell/quayside";
import { useState } from "preact/hooks";
import { useChain } from "../../../src/chain.js";
import { bare, number } from "../../../src/format.js";
import { Badge, Card } from "../../../src/parts/layout.js";
import { Loaded } from "../../../src/parts/states.js";
import { usePoll } from "../../../src/poll.js";
import { href } from "../../../src/route.js";
import { isUnderWay } from "../act.js";
import { Confirm } from "../parts/confirm.js";
import { Form } from "../parts/form.js";
import { Actions } from "../screens/home.js";
import { useSession } from "../session.js";
import type { Action } from "../store.js";

const PAGE = 50;

/** With no market, all of them. */
interface Scope {
  market?: verifier.Market;
}

/** Orders that this phone has signed, and that no book shows yet. */
export function UnderWay({ market }: Scope) {
  const actions = useSession().actions.filter(
    (action) =>
      isUnderWay(action) &&
      action.operations.some((op) => op.kind === "place_order" && op.market === (market?.id ?? op.market)),
  );
  return actions.length > 0 ? (
    <Card title="On its way" note="Do not place it again">
      <Actions actions={actions} />
    </Card>
  ) : null;
}

export function Orders({ market }: Scope) {
  const { blockMs } = useChain();
  const { client, account, actions } = useSession();
  const [limit, setLimit] = useState(PAGE);
  const polled = usePoll(
    (call) => client.orders(account, { ...call, market: market?.id, limit }),
    [limit, actions.filter(isUnderWay).length],
    () => (blockMs * limit) / PAGE,
  );
  return (
    <>
      <UnderWay market={market} />
      <Card title="Your open orders">
        <Loaded from={polled}>
          {({ orders, more, position }) =>
            orders.length === 0 ? (
              <p class="quiet">You have no open orders{market && " here"}.</p>
            ) : (
              <>
                <ul class="rows orders">
                  {orders.map((order) => (
                    <Row key={`${order.market}/${order.id}`} order={order} listedAt={position?.height ?? 0n} />
                  ))}
                </ul>
                {more && (
                  <button class="button" onClick={() => setLimit(2 * limit)}>
                    Show more than these {number(orders.length)}
                  </button>
                )}
              </>
            )
          }
        </Loaded>
        {(polled.data ? polled.data.orders.length > 0 : polled.error) && (
          <a
            class="button danger"
            href={market ? href("trade", "market", market.name, "cancel") : href("trade", "cancel")}
          >
            Cancel all
          </a>
        )}
      </Card>
    </>
  );
}

const cancels = ({ operations }: Action, { market, id }: verifier.Order) =>
  operations.some((op) =>
    op.kind === "cancel_all"
      ? [ALL_MARKETS, market].includes(op.market)
      : op.kind === "cancel" && op.market === market && op.orderId === id,
  );

function Row({ order, listedAt }: { order: verifier.Order; listedAt: bigint }) {
  const chain = useChain();
  const { act, actions } = useSession();
  const [verb, tone] = order.side === verifier.OrderSide.BUY ? ["Buy", "good"] : ["Sell", "bad"];
  const size = (lots: bigint) => bare(chain.catalog.formatLots(order.market, lots));
  const leaving = actions.some(
    (action) => cancels(action, order) && (isUnderWay(action) || (action.posted?.height ?? 0n) > listedAt),
  );
  // The receipt says whether the cancel came in time. A row that only vanished could have been filled.
  const send = async () => {
    const id = crypto.randomUUID();
    await act({
      id,
      title: `Cancel: ${verb.toLowerCase()} ${chain.deal(order)}`,
      operations: [cancel(order.market, order.id)],
    });
    location.hash = href("action", id);
  };
  return (
    <li>
      <span>
        <b class={`ink ${tone}`}>{verb}</b> {chain.deal(order)}
        <small>
          {chain.market(order.market)}
          {order.filled > 0n && ` · ${size(order.filled)} of ${size(order.filled + order.lots)} filled`}
          {leaving && " · can trade until the cancel is posted"}
        </small>
      </span>
      {leaving ? <Badge tone="warn">Cancelling</Badge> : <Form label="Cancel" kind="danger" onSubmit={send} />}
    </li>
  );
}

export function CancelAll({ market }: Scope) {
  return (
    <Confirm
      title={`Cancel all orders${market ? ` in ${market.name}` : ""}`}
      operations={[cancelAll(market?.id)]}
      label="Cancel them all"
      onBack={() => location.replace(market ? href("trade", "market", market.name) : href("trade", "orders"))}
    >
      <p>
        This includes any that another device or program has placed for your account. They can trade until it is posted.
      </p>
    </Confirm>
  );
}
