import { Reader, RestoredError, type verifier } from "@tidewell/quayside";
import { type ComponentChildren, render } from "preact";
import { useEffect, useErrorBoundary, useState } from "preact/hooks";
import { Chain, ChainContext, useChain } from "./chain.js";
import { falseRootIsFinal } from "./dispute/holdup.js";
import { Dispute } from "./dispute/page.js";
import { number, sentence } from "./format.js";
import { Account } from "./pages/account.js";
import { Batches } from "./pages/batches.js";
import { Market, Markets } from "./pages/markets.js";
import { Overview } from "./pages/overview.js";
import { Search } from "./pages/search.js";
import { Transaction, Transactions } from "./pages/transactions.js";
import { Withdrawal } from "./pages/withdrawal.js";
import { Loaded, Notice, Nothing } from "./parts/states.js";
import { type Polled, usePoll } from "./poll.js";
import { accountIn, hash32, href, useRoute, wholeNumber } from "./route.js";
import "./styles/index.css";

type Status = verifier.GetVerifierStatusResponse;

/** Longer than the 2 s for which a node waits to reach a position, so that its own reason comes through. */
const READ_TIMEOUT_MS = 4000;
const TABS = [
  { label: "Overview", pages: [""] },
  { label: "Batches", pages: ["batches", "batch"] },
  { label: "Disputes", pages: ["disputes"] },
  { label: "Transactions", pages: ["transactions", "tx", "withdrawal"] },
  { label: "Markets", pages: ["markets", "market"] },
];

function page([name, first = "", second]: string[]): ComponentChildren {
  const n = wholeNumber(first);
  const account = accountIn(first);
  const transaction = hash32(first) ?? n;
  const pages: Record<string, ComponentChildren> = {
    "": <Overview />,
    batches: <Batches from={n} disputed={false} />,
    disputes: <Batches from={n} disputed />,
    batch: n !== undefined && <Dispute batch={n} stake={wholeNumber(second)} />,
    transactions: <Transactions key={second} from={n} before={wholeNumber(second)} />,
    tx: transaction !== undefined && <Transaction which={transaction} />,
    account: account !== undefined && <Account account={account} />,
    withdrawal: n !== undefined && <Withdrawal which={n} />,
    markets: <Markets page={first} />,
    market: <Market name={first} />,
    search: <Search query={first} />,
  };
  const found = new Map(Object.entries(pages)).get(name ?? "");
  return found !== undefined && found !== false ? (
    found
  ) : (
    <Nothing title="There is no such page">Try the search box.</Nothing>
  );
}

function healthOf({ data, error }: Polled<Status>): string {
  if (data?.diverged) {
    return "unsafe";
  }
  return error ? "offline" : !data ? "connecting" : data.notReady || data.freshness?.stale ? "stale" : "live";
}

function Header({ section, status, onRepeat }: { section: string; status: Polled<Status>; onRepeat?: () => void }) {
  const { data } = status;
  const health = healthOf(status);
  const search = (event: SubmitEvent) => {
    event.preventDefault();
    const form = event.target as HTMLFormElement;
    const query = new FormData(form).get("query");
    form.reset();
    if (typeof query === "string" && query.trim()) {
      const before = location.hash;
      location.hash = href("search", query.trim());
      if (location.hash === before) {
        onRepeat?.();
      }
    }
  };
  return (
    <header class="top">
      <a class="brand" href={href()}>
        <img src="icon.svg" alt="" width="26" height="26" /> Quayside
      </a>
      <nav>
        {TABS.map(({ label, pages }) => (
          <a href={href(pages[0] ?? "")} aria-current={pages.includes(section) ? "page" : undefined}>
            {label}
          </a>
        ))}
      </nav>
      <form role="search" onSubmit={search}>
        <input
          name="query"
          type="search"
          aria-label="Search"
          placeholder="Account, transaction, batch, market"
          maxLength={200}
          autoComplete="off"
          spellcheck={false}
        />
      </form>
      <span class={`health ${health}`}>
        {health} {data?.position && <span>block {number(data.position.height)}</span>}
      </span>
    </header>
  );
}

/** The one thing that the system exists to prevent. It stays on every page, whatever else is wrong. */
function Alarm({ agreedBatch }: { agreedBatch: bigint }) {
  const { reader } = useChain();
  const { data: first } = usePoll(
    async (call) => (await reader.batches({ ...call, from: agreedBatch + 1n })).batches.find(falseRootIsFinal)?.number,
    [agreedBatch],
    (found) => (found ? Infinity : 0),
  );
  return (
    <div class="alarm" role="alert">
      <strong>A false root is final. Do not deposit, and do not trust this chain’s payouts.</strong>
      The ledger pays against a state that the posted transactions do not lead to, as this verifier replayed them. The
      balances here are the replayed ones. {first !== undefined && <a href={href("batch", first)}>See batch {first}</a>}
    </div>
  );
}

function Health({ status: { data, error } }: { status: Polled<Status> }) {
  if (error) {
    return (
      <Notice tone="bad" title="This verifier is not answering.">
        What you see is the last that it said. The page keeps trying.
      </Notice>
    );
  }
  if (data?.freshness?.stale) {
    return (
      <Notice tone="warn" title="This may be out of date:">
        {data.freshness.reason}
      </Notice>
    );
  }
  return data?.notReady && !data.diverged ? (
    <Notice tone="warn" title="This verifier is not ready:">
      {data.notReady}
    </Notice>
  ) : null;
}

/** Keeps one page's failure from taking the header and the search box with it. */
function Guard({ children }: { children: ComponentChildren }) {
  const [error] = useErrorBoundary() as [unknown, () => void];
  useEffect(() => scrollTo(0, 0), []);
  return error instanceof Error ? (
    <Nothing title="This page could not be drawn">{error.message}</Nothing>
  ) : (
    <>{children}</>
  );
}

function Connected({ chain }: { chain: Chain }) {
  const route = useRoute();
  const status = usePoll((call) => chain.reader.status(call), []);
  const [repeats, setRepeats] = useState(0);
  const served = status.data?.chainId;
  const restored = status.error instanceof RestoredError;
  useEffect(() => {
    if (restored || (served && served !== chain.params.chainId)) {
      location.reload(); // another history, or another chain, has taken the node's address
    }
  }, [served, restored]);
  return (
    <ChainContext.Provider value={chain}>
      <Header section={route[0] ?? ""} status={status} onRepeat={() => setRepeats(repeats + 1)} />
      <main class={status.error && "offline"}>
        {status.data?.diverged && <Alarm agreedBatch={status.data.agreedBatch} />}
        <Health status={status} />
        {status.data?.historyNote && (
          <Notice tone="warn" title="This verifier lacks some of the past.">
            {sentence(status.data.historyNote)}
          </Notice>
        )}
        {status.data?.slowed && (
          <Notice tone="warn" title="The chain takes fewer transactions than usual.">
            {sentence(status.data.slowed)}
          </Notice>
        )}
        <Guard key={[repeats, ...route.slice(0, 2)].join("/")}>{page(route)}</Guard>
      </main>
      <footer>
        {chain.genesis.devnet ? "Devnet" : "Chain"} <code>{chain.params.chainId}</code>, as this verifier has replayed
        it from the ledger. <a href="licences.txt">Licences</a>
      </footer>
    </ChainContext.Provider>
  );
}

function App() {
  const verifiers = [new URL(".", location.href).href];
  const connecting = usePoll(
    async () => new Chain(await Reader.connect({ verifiers, timeoutMs: READ_TIMEOUT_MS })),
    [],
    (chain) => (chain ? Infinity : 0),
  );
  return connecting.data ? (
    <Connected chain={connecting.data} />
  ) : (
    <>
      <Header section="" status={{ error: connecting.error }} />
      <main>
        <Loaded from={connecting}>{() => null}</Loaded>
      </main>
    </>
  );
}

render(<App />, document.body);
