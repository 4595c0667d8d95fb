import { useChain } from "../../../src/chain.js";
import { number } from "../../../src/format.js";
import { Nothing } from "../../../src/parts/states.js";
import { href } from "../../../src/route.js";
import { Screen } from "../parts/form.js";
import { useSession } from "../session.js";
import { Fills } from "./fills.js";
import { Market } from "./market.js";
import { Markets } from "./markets.js";
import { CancelAll, Orders } from "./orders.js";
import { Ticket } from "./ticket.js";

/** #/trade, and under it orders, fills, cancel, market/NAME, and market/NAME/ with buy, sell or cancel. */
export function Trade({ route: [view = "", name = "", verb] }: { route: string[] }) {
  const { openOrders } = useSession().state;
  if (view === "market") {
    return <InMarket key={name} name={name} verb={verb} />;
  }
  if (view === "cancel") {
    return <CancelAll />;
  }
  const views = [
    { id: "", label: "Markets", content: <Markets /> },
    { id: "orders", label: openOrders ? `Orders (${number(openOrders)})` : "Orders", content: <Orders /> },
    { id: "fills", label: "Fills", content: <Fills key={name} beforeId={name || undefined} /> },
  ];
  return (
    <Screen title="Trade">
      <nav class="spans" aria-label="Trade">
        {views.map(({ id, label }) => (
          <a href={href("trade", id)} aria-current={id === view ? "page" : undefined}>
            {label}
          </a>
        ))}
      </nav>
      {views.find(({ id }) => id === view)?.content ?? <Nothing title="There is no such page" />}
    </Screen>
  );
}

function InMarket({ name, verb }: { name: string; verb?: string }) {
  const market = useChain().catalog.markets.find((known) => known.name.toUpperCase() === name.toUpperCase());
  if (!market) {
    return (
      <Screen title="Not found" back={href("trade")}>
        <Nothing title={`There is no market “${name}”`} />
      </Screen>
    );
  }
  if (verb === "buy" || verb === "sell") {
    return <Ticket key={verb} market={market} side={verb} />;
  }
  return verb === "cancel" ? <CancelAll market={market} /> : <Market market={market} />;
}
