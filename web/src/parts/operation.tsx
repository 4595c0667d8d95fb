import { ALL_MARKETS, verifier } from "@tidewell/quayside";
import { useChain } from "../chain.js";
import { counted, spaced } from "../format.js";
import { Address } from "./layout.js";
import { AccountLink, Side } from "./terms.js";

function terms({ timeInForce, lastBlock, slippage }: verifier.Operation): string {
  return (
    (timeInForce === "gtc" ? "" : `, ${spaced(timeInForce)}`) +
    (lastBlock ? `, until block ${lastBlock}` : "") +
    (slippage === undefined ? "" : `, within ${slippage / 100}% of the best price`)
  );
}

/** What an operation asked for, in a few words. */
export function OperationText({ op }: { op: verifier.Operation }) {
  const chain = useChain();
  const amount = () => chain.amount(op.asset, op.amount);
  switch (op.kind) {
    case "transfer":
      return (
        <>
          pay {amount()} to <AccountLink to={op.to} />
          {op.reference && `, for “${op.reference}”`}
        </>
      );
    case "earmark":
      return (
        <>
          set {amount()} aside for <AccountLink to={op.to} />, for “{op.reference}”, until block {op.lastBlock}
          {op.arbiter !== undefined && (
            <>
              , with <AccountLink to={op.arbiter} /> as arbiter
            </>
          )}
        </>
      );
    case "release_earmark":
    case "return_earmark": {
      // Only one that has worked tells its asset.
      const { asset, returned = 0n } = op.earmark ?? {};
      const sum = (units: bigint) => (asset === undefined ? counted(units, "unit") : chain.amount(asset, units));
      return (
        <>
          {op.kind === "release_earmark" ? `release ${sum(op.amount)}` : `return ${sum(returned || op.remaining)}`} of
          earmark “{op.reference}” of <AccountLink to={op.payer ?? 0n} />
          {op.kind === "release_earmark" && op.earmark && (
            <>
              {" "}
              to <AccountLink to={op.earmark.payee} />
            </>
          )}
        </>
      );
    }
    case "place_order":
      return (
        <>
          <Side side={op.side} /> {chain.deal(op)}
          {terms(op)} <span class="quiet">as order {op.orderId}</span>
        </>
      );
    case "replace":
      return (
        <>
          replace order {op.orderId}: <Side side={op.side} /> {chain.deal(op)}, counting its fills
          {terms(op)}
        </>
      );
    case "cancel":
      return (
        <>
          cancel order {op.orderId} in {chain.market(op.market)}
        </>
      );
    case "cancel_all":
      return <>cancel all orders{op.market !== ALL_MARKETS && ` in ${chain.market(op.market)}`}</>;
    case "withdraw":
      return (
        <>
          withdraw {amount()} to <Address of={op.publicKey} />
        </>
      );
    case "deposit":
      return <>deposit {amount()}</>;
    case "open_account":
      return (
        <>
          open an account for key <Address of={op.publicKey} />
        </>
      );
    case "add_key":
      return (
        <>
          add {op.tradeOnly && "trading "}key <Address of={op.publicKey} />
          {op.noLimit && ", with no limit"}
        </>
      );
    case "grant": {
      const quote = chain.catalog.markets[op.market]?.quote;
      const loss = quote === undefined ? counted(op.amount, "unit") : chain.amount(quote, op.amount);
      return (
        <>
          let key {op.key} lose {loss}, on a position of up to {chain.deal(op)}
        </>
      );
    }
    case "cancel_after":
      return <>{op.lastBlock ? `end all orders with block ${op.lastBlock}` : "turn the dead man’s switch off"}</>;
    case "remove_ended":
      return (
        <>
          remove ended order {op.orderId} of <AccountLink to={op.to} /> in {chain.market(op.market)}
        </>
      );
    case "collect_fees":
      return <>collect the fees of {chain.market(op.market)}</>;
    case "sweep":
      return <>remove ended orders, for key {op.key}</>;
    case "list_asset":
      return <>list asset {chain.catalog.assets[op.asset]?.symbol ?? op.asset}</>;
    case "list_market":
    case "halt_market":
    case "reopen_market":
    case "close_market":
      return (
        <>
          {spaced(op.kind)} {chain.market(op.market)}
        </>
      );
    case "set_fees":
      return (
        <>
          set the fees of {chain.market(op.market)} to {op.makerRate / 10_000}% for makers and {op.takerRate / 10_000}%
          for takers, paid to <AccountLink to={op.to} />
        </>
      );
    case "revoke_key":
      return <>revoke key {op.key}</>;
    case "revoke_grants":
      return <>revoke the grants of key {op.key}</>;
    case "add_paying_key":
      return (
        <>
          let key <Address of={op.publicKey} /> pay up to {amount()} a day
        </>
      );
    case "approve":
      return (
        <>
          {/^0*$/.test(op.stepHash)
            ? "take back an approval"
            : `approve a plan of key ${op.key}, until block ${op.lastBlock}`}
        </>
      );
    case "use_approval":
      return <>use the approval of key {op.key}</>;
    case "guard":
      return (
        <>
          guard the account, with <Address of={op.publicKey} /> as the third owner
        </>
      );
    case "keep_key":
    case "revoke_public_key":
      return (
        <>
          {spaced(op.kind)} <Address of={op.publicKey} />
        </>
      );
    default:
      return <>{spaced(op.kind)}</>;
  }
}

const causes: Record<string, string> = {
  self_trade: "an order of the same account met it",
  revoked: "its key was revoked",
  closed: "its market was closed",
  new_grant: "its key has a new limit",
  expired: "its last block had come",
  cancel_after: "the dead man’s switch had tripped",
};

/** What became of orders in ways that the operation's own words and its trades do not show. */
export function OrderChanges({ op }: { op: verifier.Operation }) {
  const chain = useChain();
  const unasked = op.orderEvents.filter(
    ({ kind, reason }) => kind === "rested" || kind === "dropped" || reason in causes,
  );
  return (
    <>
      {unasked.map((event) => (
        <li>
          {event.kind} order {event.orderId} of <AccountLink to={event.account} />: {chain.deal(event)}
          {event.reason && `, since ${causes[event.reason]}`}
        </li>
      ))}
    </>
  );
}

/** Whether the record names an account. A skipped transaction's does not, nor an upgrade's mark, the operator's own or a refund. */
export function hasAccount({ effect, route, operations }: verifier.Transaction): boolean {
  const refunded = operations[0]?.outcome === "refunded";
  return (
    effect !== verifier.Effect.SKIPPED &&
    route !== verifier.Route.UPGRADE &&
    route !== verifier.Route.LISTING &&
    route !== verifier.Route.OPERATOR &&
    !refunded
  );
}

/** A transaction on one line: its first operation, or why it has none. */
export function TransactionText({ tx }: { tx: verifier.Transaction }) {
  const approved = tx.operations.length > 1 && tx.operations[0]?.kind === "use_approval";
  const [first, ...rest] = tx.operations.slice(approved ? 1 : 0);
  if (tx.route === verifier.Route.UPGRADE) {
    return <span class="quiet">the ledger’s notice of a change or a pause</span>;
  }
  if (tx.effect === verifier.Effect.SKIPPED) {
    return <span class="quiet">skipped: its frame was malformed or wrongly signed</span>;
  }
  if (tx.effect === verifier.Effect.WRONG_SEQUENCE || !first) {
    return <span class="quiet">no effect: its sequence number was not its key’s next</span>;
  }
  return (
    <>
      <OperationText op={first} />
      {rest.length > 0 && <span class="quiet"> and {counted(rest.length, "more operation")}</span>}
    </>
  );
}
