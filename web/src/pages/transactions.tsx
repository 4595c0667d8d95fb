import { isNotFound, type Reader, verifier } from "@tidewell/quayside";
import { useChain } from "../chain.js";
import { counted, number, spaced } from "../format.js";
import { useDiverged } from "../parts/diverged.js";
import { Card, Facts, Hash, Table, Title } from "../parts/layout.js";
import { hasAccount, OperationText, OrderChanges, TransactionText } from "../parts/operation.js";
import { MaybeLost, ReusedNumber } from "../parts/restored.js";
import { Loaded, Notice, Nothing } from "../parts/states.js";
import { AccountLink, BatchLink, Outcome, StateBadge, TransactionLink } from "../parts/terms.js";
import { BlockTime } from "../parts/time.js";
import { Waiting } from "../parts/waiting.js";
import { usePoll } from "../poll.js";
import { href } from "../route.js";

const { Effect, PostedState, Route } = verifier;
const PAGE = 25n;
const PAGE_TIMEOUT_MS = 8000;

/** Outcomes of operations that stopped part way, and may have traded or cancelled before that. */
const unfinished = ["cut_short", "more"];

export const failuresOf = ({ operations }: verifier.Transaction) =>
  operations.filter(({ outcome }) => outcome !== "ok" && !unfinished.includes(outcome));

/** Transactions' numbers. */
interface Range {
  from: bigint | undefined;
  before: bigint | undefined;
}

/** Takes one page from the feed, within the history that the node keeps. By default, the latest. */
async function page(reader: Reader, { from, before }: Range, signal: AbortSignal) {
  const status = await reader.status({ signal });
  const [oldest, kept] = [status.historyFrom?.transactions ?? 0n, status.historyTo?.transactions ?? 0n];
  const end = before !== undefined && before < kept ? before : kept;
  const wanted = from ?? end - PAGE;
  const first = wanted > oldest ? wanted : oldest;
  const last = first + PAGE < end ? first + PAGE : end;
  const rows: verifier.Transaction[] = [];
  if (first >= last) {
    return { rows, first, oldest, kept };
  }
  const bounded = AbortSignal.any([signal, AbortSignal.timeout(PAGE_TIMEOUT_MS)]);
  for await (const { transactions, next } of reader.watchTransactions({
    from: first,
    signingId: reader.signingId,
    signal: bounded,
  })) {
    rows.push(...transactions.filter((tx) => tx.number < last));
    if (next >= last) {
      return { rows: rows.reverse(), first, oldest, kept };
    }
  }
  throw new Error("the node did not send its transactions in time");
}

function worstOutcome({ operations, effect }: verifier.Transaction): string {
  return effect === Effect.APPLIED ? (operations.find((op) => op.outcome !== "ok")?.outcome ?? "ok") : Effect[effect];
}

export function Transactions({ from, before }: Range) {
  const chain = useChain();
  const polled = usePoll(
    ({ signal }) => page(chain.reader, { from, before }, signal),
    [],
    () => 2 * chain.blockMs,
  );
  const { first = 0n, oldest = 0n, kept = 0n } = polled.data ?? {};
  const next = first + PAGE;
  const newer = href("transactions", ...(before === undefined ? [next] : next < before ? [next, before] : [before]));
  return (
    <>
      <Title text="Transactions">
        {first > oldest && (
          <a class="button" href={href("transactions", first > PAGE ? first - PAGE : 0)}>
            Older
          </a>
        )}
        {from !== undefined && (next < kept || (before ?? kept) < kept) && (
          <a class="button" href={newer}>
            Newer
          </a>
        )}
        {from !== undefined && (
          <a class="button" href={href("transactions")}>
            Latest
          </a>
        )}
      </Title>
      <Loaded from={polled}>
        {({ rows }) => (
          <Card
            title="In the posted order"
            note={
              from !== undefined && from < oldest ? `this node keeps none before #${number(oldest)}` : "newest first"
            }
          >
            <Table
              rows={rows}
              empty="No transaction has been posted here yet"
              columns={[
                { head: "Number", cell: (tx) => <TransactionLink to={tx.number} /> },
                { head: "Time", cell: (tx) => <BlockTime height={tx.height} /> },
                {
                  head: "Account",
                  cell: (tx) => hasAccount(tx) && <AccountLink to={tx.account} />,
                },
                { head: "What", kind: "prose", cell: (tx) => <TransactionText tx={tx} /> },
                { head: "Outcome", cell: (tx) => <Outcome outcome={worstOutcome(tx)} /> },
              ]}
            />
          </Card>
        )}
      </Loaded>
    </>
  );
}

export function Transaction({ which }: { which: string | bigint }) {
  const chain = useChain();
  const diverged = useDiverged();
  const polled = usePoll(
    (call) => chain.reader.transaction(which, { ...call, signingId: chain.reader.signingId }),
    [diverged],
    (found) => (found && (diverged || found.state === PostedState.FINAL) ? Infinity : chain.blockMs),
  );
  const found = polled.data;
  return (
    <>
      <Title
        text={found?.transaction ? `Transaction #${number(found.transaction.number)}` : "Transaction"}
        badge={found?.transaction && <Standing tx={found.transaction} state={found.state} />}
      />
      {typeof which === "bigint" && <ReusedNumber of="transaction" />}
      {!found && isNotFound(polled.error) ? (
        <>
          {typeof which === "string" && <MaybeLost />}
          <Nothing title="Not posted">If it gets into a ledger block, it appears here. The page keeps looking.</Nothing>
        </>
      ) : (
        <Loaded from={polled}>
          {(answer) => answer.transaction && <Record tx={answer.transaction} answer={answer} />}
        </Loaded>
      )}
    </>
  );
}

/** A failure is as final as a success, so it is the failure that heads the page. */
function Standing({ tx, state }: { tx: verifier.Transaction; state: verifier.PostedState }) {
  const outcome = worstOutcome(tx);
  return outcome === "ok" ? <StateBadge state={state} /> : <Outcome outcome={outcome} />;
}

function Record({
  tx,
  answer: { state, blocksToFinal },
}: {
  tx: verifier.Transaction;
  answer: verifier.GetTransactionResponse;
}) {
  const known = hasAccount(tx);
  const failures = failuresOf(tx);
  const failed = tx.effect !== Effect.APPLIED || failures.length > 0;
  const steps = [
    { reached: true, name: "posted", text: `In ledger block ${number(tx.height)}. Its outcome is fixed.` },
    {
      reached: state >= PostedState.CLAIMED,
      name: "claimed",
      text:
        state >= PostedState.CLAIMED
          ? "A root that this node has checked covers it."
          : "Once its batch is sealed and has a valid root.",
    },
    {
      reached: state === PostedState.FINAL,
      name: "final",
      text:
        state === PostedState.FINAL ? (
          "That root is final."
        ) : (
          <Waiting batch={tx.batch} blocksToFinal={blocksToFinal} />
        ),
    },
  ];
  return (
    <>
      {failures[0] && (
        <Notice
          tone="warn"
          title={
            failures.length === tx.operations.length
              ? "It failed:"
              : `${number(failures.length)} of its ${counted(tx.operations.length, "operation")} failed:`
          }
        >
          {[...new Set(failures.map(({ outcome }) => spaced(outcome)))].join(", ")}.
          {failures.some(({ outcome }) => outcome === "duplicate_reference") &&
            " An earlier transaction had made that payment, and it stands."}
        </Notice>
      )}
      {tx.operations.some(({ outcome }) => unfinished.includes(outcome)) && (
        <Notice tone="warn" title="It ran out of work:">
          what it had traded, cancelled, revoked or granted by then stands.
        </Notice>
      )}
      <ol class={failed ? "steps failed" : "steps"}>
        {steps.map(({ reached, name, text }) => (
          <li class={reached ? "reached" : undefined}>
            <b>{name}</b>
            {text}
          </li>
        ))}
      </ol>
      <Card title="Record">
        <Facts
          of={{
            Id: tx.id && <Hash of={tx.id} whole />,
            Time: <BlockTime height={tx.height} />,
            Account: known && <AccountLink to={tx.account} />,
            "Signed by":
              known &&
              tx.route !== Route.DEPOSIT &&
              tx.route !== Route.OPERATOR &&
              `key ${tx.key}, at sequence number ${tx.sequence}`,
            Route: spaced(Route[tx.route]),
            Batch: <BatchLink to={tx.batch} />,
          }}
        />
      </Card>
      {tx.effect === Effect.APPLIED && tx.route !== Route.UPGRADE ? (
        <Card title="Operations" note={counted(tx.operations.length, "operation")}>
          <Table
            rows={tx.operations}
            empty="No operations"
            columns={[
              {
                head: "What",
                kind: "prose",
                cell: (op) => (
                  <>
                    <OperationText op={op} />
                    <Effects op={op} />
                  </>
                ),
              },
              { head: "Outcome", kind: "number", cell: (op) => <Outcome outcome={op.outcome} /> },
            ]}
          />
        </Card>
      ) : (
        <Notice tone="warn" title="It moved no money:">
          <TransactionText tx={tx} />
        </Notice>
      )}
    </>
  );
}

function Effects({ op }: { op: verifier.Operation }) {
  const chain = useChain();
  const fee = ({ market }: verifier.Trade, units: bigint) =>
    chain.amount(chain.catalog.markets[market]?.quote ?? 0, units);
  return (
    <ul class="effects">
      {op.trades.map((trade) => (
        <li>
          traded {chain.deal(trade)} with <AccountLink to={trade.maker} />
          {trade.takerFee + trade.makerFee > 0n &&
            `, for fees of ${fee(trade, trade.takerFee)} from the taker and ${fee(trade, trade.makerFee)} from the maker`}
        </li>
      ))}
      <OrderChanges op={op} />
      {op.newAccount !== undefined && (
        <li>
          opened <AccountLink to={op.newAccount} />
        </li>
      )}
      {op.newKey !== undefined && <li>made key {op.newKey}</li>}
      {op.withdrawal && <Withdrawal which={op.withdrawal.number} />}
    </ul>
  );
}

function Withdrawal({ which }: { which: bigint }) {
  const chain = useChain();
  const diverged = useDiverged();
  const { data } = usePoll(
    async (call) =>
      diverged ? undefined : chain.reader.withdrawal(which, { ...call, signingId: chain.reader.signingId }),
    [which, diverged],
    (state) => (diverged || state?.paid ? Infinity : 5 * chain.blockMs),
  );
  return (
    <li>
      <a href={href("withdrawal", which)}>withdrawal {which}</a>
      {data &&
        !diverged &&
        (data.sale
          ? ", which its payee has sold"
          : data.paid
            ? ", which the ledger has paid"
            : ", which is paid once it is final")}
    </li>
  );
}
