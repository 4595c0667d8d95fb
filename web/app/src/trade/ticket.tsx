import type { Side, verifier } from "@tidewell/quayside";
import { useState } from "preact/hooks";
import { useChain } from "../../../src/chain.js";
import { bare } from "../../../src/format.js";
import { href } from "../../../src/route.js";
import { Choice, Field, Form, Screen } from "../parts/form.js";
import { useSession } from "../session.js";
import { Book } from "./book.js";
import { usePostedBook } from "./feed.js";
import { Stopped } from "./market.js";
import { UnderWay } from "./orders.js";
import { type Plan, planOrder } from "./plan.js";
import { Review } from "./review.js";
import { facing } from "./terms.js";

const KINDS = [
  { value: false, label: "Limit", hint: "At your price" },
  { value: true, label: "Market", hint: "Right now" },
];
const SLIPPAGES = [10, 50, 100, 200].map((value) => ({ value, label: `${value / 100}%` }));
const USUAL_SLIPPAGE_BPS = 50;

export function Ticket({ market, side }: { market: verifier.Market; side: Side }) {
  const chain = useChain();
  const { catalog } = chain;
  const { client, account, available } = useSession();
  const posted = usePostedBook(client, market.id);
  const [atMarket, setAtMarket] = useState(false);
  const [amount, setAmount] = useState("");
  const [price, setPrice] = useState("");
  const [slippageBps, setSlippage] = useState(USUAL_SLIPPAGE_BPS);
  const [plan, setPlan] = useState<Plan>();
  if (plan) {
    return <Review plan={plan} onBack={() => setPlan(undefined)} />;
  }
  const review = async () =>
    setPlan(
      await planOrder(client, account, {
        market: market.id,
        side,
        amount,
        ...(atMarket ? { slippageBps } : { price }),
      }),
    );
  const [base, quote] = [catalog.asset(market.base).symbol, catalog.asset(market.quote).symbol];
  const spent = side === "buy" ? market.quote : market.base;
  const level = posted.book && !posted.stale ? facing(posted.book, side)[0] : undefined;
  const best = level && bare(catalog.formatPrice(market.id, level.price));
  return (
    <Screen title={`${side === "buy" ? "Buy" : "Sell"} ${base}`} back={href("trade", "market", market.name)}>
      <Stopped status={market.status} />
      <UnderWay market={market} />
      <Form label="Review" onSubmit={review}>
        <Choice label="Kind of order" value={atMarket} options={KINDS} onInput={setAtMarket} />
        <Field
          label={`Amount in ${base}`}
          value={amount}
          onInput={setAmount}
          inputMode="decimal"
          hint={`You have ${chain.amount(spent, available(spent))} available.`}
        />
        {atMarket ? (
          <div class="slippage">
            <b>Slippage limit</b>
            <Choice label="Slippage limit" value={slippageBps} options={SLIPPAGES} onInput={setSlippage} />
            <small>
              How far {side === "buy" ? "above" : "below"} the best price{best && `, now ${best},`} it may trade. The
              rest is dropped.
            </small>
          </div>
        ) : (
          <Field
            label={`Price in ${quote}`}
            value={price}
            onInput={setPrice}
            inputMode="decimal"
            hint={`The ${side === "buy" ? "most you will pay" : "least you will take"} for 1 ${base}.`}
          >
            {best && (
              <button type="button" class="button" onClick={() => setPrice(best.replaceAll(",", ""))}>
                Use {best}
              </button>
            )}
          </Field>
        )}
      </Form>
      <Book market={market} posted={posted} />
    </Screen>
  );
}
