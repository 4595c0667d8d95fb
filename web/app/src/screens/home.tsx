import { formatAccount } from "@tidewell/quayside";
import { useChain } from "../../../src/chain.js";
import { moment } from "../../../src/format.js";
import { Card } from "../../../src/parts/layout.js";
import { Loaded, Nothing, Notice } from "../../../src/parts/states.js";
import { usePoll } from "../../../src/poll.js";
import { href } from "../../../src/route.js";
import { isUnderWay } from "../act.js";
import { useOpenEarmarks } from "../earmarks/open.js";
import { EarmarkList, useHeld } from "../earmarks/parts.js";
import { awaitsPayout } from "../follow.js";
import { Screen } from "../parts/form.js";
import { Icon } from "../parts/icon.js";
import { useInvoices } from "../parts/invoices.js";
import { StageBadge } from "../parts/progress.js";
import { useSession } from "../session.js";
import { liveKey } from "../standing.js";
import type { Action } from "../store.js";
import { isSpareDue } from "../upkeep.js";
import { Leftovers } from "./leftovers.js";

const SHOWN = 3;
/** The lines of the statement in which the latest money received is looked for. */
const LINES = 50;

export function Actions({ actions }: { actions: Action[] }) {
  return (
    <ul class="rows">
      {actions.map((action) => (
        <li key={action.id}>
          <a href={href("action", action.id)}>
            <span>
              {action.title}
              <small>{moment(action.madeMs)}</small>
              {awaitsPayout(action) && <small>Not at your address yet</small>}
            </span>
            <StageBadge action={action} />
          </a>
        </li>
      ))}
    </ul>
  );
}

export function Sent() {
  const { actions } = useSession();
  return (
    <Screen title="Sent from this phone" back={href()}>
      <div class="card">{actions.length > 0 ? <Actions actions={actions} /> : <Nothing title="Nothing yet" />}</div>
    </Screen>
  );
}

function Received() {
  const chain = useChain();
  const { client, account, state } = useSession();
  const invoiceIn = useInvoices();
  const polled = usePoll(
    (call) => client.statement(account, { ...call, latest: true, limit: LINES }),
    [state.balances.map(({ available }) => available).join()],
    () => 5 * chain.blockMs,
  );
  return (
    <Card title="Received lately">
      <Loaded from={polled.data ? { data: polled.data } : polled}>
        {({ lines }) => {
          const received = lines.filter(
            ({ credit, reason }) => credit > 0n && ["transfer", "deposit"].includes(reason),
          );
          return received.length === 0 ? (
            <p class="quiet">No payment is among your latest activity.</p>
          ) : (
            <ul class="rows">
              {received
                .reverse()
                .slice(0, SHOWN)
                .map((line) => (
                  <li>
                    <span>
                      {line.counterparty === undefined ? "Deposit" : `From ${formatAccount(line.counterparty)}`}
                      {line.reference && (
                        <small>
                          <bdi>{invoiceIn(line)}</bdi>
                        </small>
                      )}
                      <small>{moment(line.timeMs)}</small>
                    </span>
                    <b class="good ink">+{chain.amount(line.asset, line.credit)}</b>
                  </li>
                ))}
            </ul>
          );
        }}
      </Loaded>
    </Card>
  );
}

/** A paper from another phone may have ended too. If other keys work, only that phone knows whether it is one of them. */
function SpareEnded() {
  const { state, device } = useSession();
  const others = state.keys.filter((key) => !key.revoked && !key.tradeOnly && key.publicKey !== device.phone.publicKey);
  const make = <a href={href("spare")}>make a new one</a>;
  return others.length === 0 ? (
    <Notice tone="bad" title="No spare key works, not even one from another phone.">
      If you lose this phone, you lose the account. So {make} now.
    </Notice>
  ) : (
    <Notice tone="bad" title="Your spare key no longer works.">
      Unless another phone still lists its spare key under Account, {make}.
    </Notice>
  );
}

export function Home() {
  const chain = useChain();
  const { state, device, actions, available } = useSession();
  const open = useOpenEarmarks();
  const heldIn = useHeld(open.data);
  const cash = state.balances.find(({ asset }) => asset === 0);
  const credits = state.balances.filter(({ asset }) => asset !== 0);
  return (
    <div class="home">
      <Screen title="Home">
        {!liveKey(state, device.sparePublic) && !isSpareDue({ device, state }) && <SpareEnded />}
        <section class="balance" aria-label="Balance">
          <span>Available</span>
          <strong>{chain.amount(0, available(0))}</strong>
          {cash && cash.held > 0n && <span>{heldIn(cash)}</span>}
          <div>
            {(["Pay", "Request", "Withdraw"] as const).map((label) => {
              const name = label.toLowerCase() as Lowercase<typeof label>;
              return (
                <a href={href(name)}>
                  <Icon name={name} />
                  {label}
                </a>
              );
            })}
          </div>
        </section>
        <Leftovers />
        <EarmarkList from={open} />
        {credits.length > 0 && (
          <Card title="Credits">
            <ul class="rows">
              {credits.map((balance) => (
                <li>
                  <span>
                    {chain.catalog.asset(balance.asset).symbol}
                    {balance.held > 0n && <small>{heldIn(balance)}</small>}
                  </span>
                  <b>{chain.amount(balance.asset, balance.available)}</b>
                </li>
              ))}
            </ul>
          </Card>
        )}
        {actions.length > 0 && (
          <Card title="Sent from this phone" note={actions.length > SHOWN && <a href={href("sent")}>See all</a>}>
            <Actions
              actions={actions.filter((action, age) => age < SHOWN || isUnderWay(action) || awaitsPayout(action))}
            />
          </Card>
        )}
        <Received />
      </Screen>
    </div>
  );
}
