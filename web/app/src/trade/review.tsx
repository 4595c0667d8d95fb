import { placeOrder } from "@tidewell/quayside";
import { useChain } from "../../../src/chain.js";
import { rate } from "../../../src/format.js";
import { Facts } from "../../../src/parts/layout.js";
import { Notice } from "../../../src/parts/states.js";
import { Confirm } from "../parts/confirm.js";
import { useRecent } from "./feed.js";
import type { Plan } from "./plan.js";

const ESTIMATE_MS = 20_000;
const WORDS = {
  buy: { verb: "Buy", limit: "Highest price", total: "You pay at most", past: "above", fee: "" },
  sell: {
    verb: "Sell",
    limit: "Lowest price",
    total: "If all sells, at least",
    past: "below",
    fee: " at that price, and more at a better one",
  },
};

export function Review({ plan, onBack }: { plan: Plan; onBack: () => void }) {
  const chain = useChain();
  const { market, order, terms, rates, worst, likely, rounding, farPast, meetsOwn } = plan;
  const recent = useRecent(plan.madeMs, ESTIMATE_MS);
  const words = WORDS[terms.side];
  const money = (units: bigint) => chain.amount(market.quote, units);
  const size = (lots: bigint) => chain.catalog.formatLots(market.id, lots);
  const price = (ticks: bigint) => chain.catalog.formatPrice(market.id, ticks);
  const mayRest = terms.slippageBps === undefined;
  const rest = terms.lots - likely.lots;
  const label = `${words.verb} ${size(terms.lots)}`;
  const { crowdFee } = chain.params;
  return (
    <div class={`review ${terms.side}`}>
      <Confirm
        title={`${label} at ${mayRest ? price(terms.price) : "market"}`}
        operations={[placeOrder(order)]}
        label={label}
        onBack={onBack}
      >
        <Facts
          of={{
            Market: market.name,
            [words.limit]: price(terms.price),
            "Fee rate":
              worst.fee > 0n &&
              (mayRest ? (
                <>
                  {rate(rates.takerRate)} at once,
                  <br /> {rate(rates.makerRate)} if it waits
                </>
              ) : (
                rate(rates.takerRate)
              )),
            "Trading fee": worst.fee > 0n ? `up to ${money(worst.fee)}${words.fee}` : "None",
            [words.total]: <b>{money(worst.total)}</b>,
          }}
        />
        <Notice tone="info" title={recent ? "As the book stands," : "The book may have moved. As it stood,"}>
          {likely.lots > 0n
            ? `${size(likely.lots)} would trade at once, for ${money(likely.total)}${likely.fee > 0n ? " after fees" : ""}.`
            : "nothing would trade at once."}
          {rest > 0n &&
            ` ${size(rest)} would ${mayRest ? "wait until someone takes it, or you cancel" : "be dropped"}.`}
          {rounding > 0n && ` Each trade’s fee is rounded up, so they may come to ${money(rounding)} more.`}
        </Notice>
        {farPast !== undefined && (
          <Notice tone="warn" title="Check the price.">
            It is far {words.past} the best on offer, {price(farPast)}.
          </Notice>
        )}
        {meetsOwn && (
          <Notice tone="warn" title="It can meet your own order.">
            You never trade with yourself: the older order would be cancelled.
          </Notice>
        )}
        {order.slippageBps !== undefined && (
          <p class="quiet">If a better offer comes first, the slippage counts from that one, and less may trade.</p>
        )}
        {crowdFee > 0n && (
          <p class="quiet">When the exchange is crowded, an order can cost {chain.amount(0, crowdFee)} more.</p>
        )}
      </Confirm>
    </div>
  );
}
