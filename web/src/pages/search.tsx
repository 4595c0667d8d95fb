import { type CallOptions, formatAccount, isDropped, isNotFound, type Reader, type verifier } from "@tidewell/quayside";
import { useEffect, useState } from "preact/hooks";
import { useChain } from "../chain.js";
import { counted, number } from "../format.js";
import { Card, Table, Title } from "../parts/layout.js";
import { MaybeLost } from "../parts/restored.js";
import { Loaded, Nothing } from "../parts/states.js";
import { usePoll } from "../poll.js";
import { accountIn, hash32, href, wholeNumber } from "../route.js";

interface Match {
  name: string;
  to: string;
  detail: string;
  /** It may not be what was meant, so it is never opened unasked. */
  doubtful?: boolean;
}

/** Roots have no index, so they are looked for in this many of the latest batches. */
const SEARCHED_BATCHES = 1000;

/** Nor have stakes, so they are looked for in the latest batch and in this many of the latest disputes. */
const SEARCHED_DISPUTES = 10;
const MOST_RIVALS = 4096;
/** Nor have the addresses that withdrawals pay, so this many of the latest unpaid ones are read. */
const SEARCHED_WITHDRAWALS = 50;
const LISTED_MATCHES = 50;
/** Anybody can add a key any number of times, so only this many pages of its entries are read unasked. */
const KEY_PAGES = 20;
/** A search looks again this often, in blocks. */
const RETRY_BLOCKS = 2;
const RECENT_RETRY_BLOCKS = 30;
/** An account's number with a check letter. */
const LETTERED = /^(?:account)?\s*#?(\d+[ -]?[a-z])$/i;

async function stakes(reader: Reader, wanted: (rival: verifier.Rival) => boolean, call: CallOptions): Promise<Match[]> {
  const lists = await Promise.all([
    reader.batches({ ...call, limit: SEARCHED_DISPUTES, disputed: true }),
    reader.batches({ ...call, limit: 2 }),
  ]);
  const matches: Match[] = [];
  for (const batch of new Set(lists.flatMap(({ batches }) => batches.map(({ number }) => number).reverse()))) {
    const { rivals } = await reader.dispute(batch, { ...call, limit: MOST_RIVALS });
    for (const { stake, owner } of rivals.filter(wanted)) {
      const detail = `of address ${owner.slice(0, 8)}…, in batch ${batch}`;
      matches.push({ name: `Stake ${stake}`, to: href("batch", batch, stake), detail });
    }
  }
  return matches;
}

async function withdrawal(reader: Reader, n: bigint, call: CallOptions): Promise<Match & { address?: string }> {
  const { paid, sale, withdrawal } = await reader.withdrawal(n, { ...call, signingId: reader.signingId });
  const detail = sale ? "sold" : paid ? "paid" : "not paid yet";
  return { name: `Withdrawal ${n}`, to: href("withdrawal", n), detail, address: withdrawal?.to };
}

async function withdrawalsTo(reader: Reader, address: string, call: CallOptions): Promise<Match[]> {
  if ((await reader.status(call)).diverged) {
    return [];
  }
  const { withdrawals, withdrawalsPaid } = await reader.escrow(call);
  const length = Math.min(Number(withdrawals - withdrawalsPaid), SEARCHED_WITHDRAWALS);
  const latest = Array.from({ length }, (_, i) => withdrawal(reader, withdrawals - 1n - BigInt(i), call));
  return (await Promise.all(latest)).filter((match) => match.address === address);
}

function transaction(reader: Reader, which: string | bigint, call: CallOptions): Promise<Match[]> {
  return reader.transaction(which, { ...call, signingId: reader.signingId }).then(({ transaction: tx }) =>
    tx
      ? [
          {
            name: `Transaction #${number(tx.number)}`,
            to: href("tx", which), // after a restore, an id's number may be another's
            detail: `posted in block ${number(tx.height)}`,
          },
        ]
      : [],
  );
}

function byNumber(reader: Reader, kind: string, n: bigint, call: CallOptions): Promise<Match[]>[] {
  const lookups = {
    account: async () => {
      const { openOrders } = await reader.account(n, call);
      return [
        { name: `Account ${formatAccount(n)}`, to: href("account", n), detail: counted(openOrders, "open order") },
      ];
    },
    batch: async () => {
      const { batch } = await reader.dispute(n, { ...call, limit: 1 });
      return [{ name: `Batch ${n}`, to: href("batch", n), detail: counted(batch?.transactions ?? 0, "transaction") }];
    },
    transaction: () => transaction(reader, n, call),
  };
  // These are dearer, so a bare number does not try them.
  const named = {
    withdrawal: async () =>
      (await reader.status(call)).diverged
        ? [{ name: `Withdrawal ${n}`, to: href("withdrawal", n), detail: "cannot be checked" }]
        : [await withdrawal(reader, n, call)],
    stake: () => stakes(reader, ({ stake }) => stake === n, call),
  };
  const wanted = kind === "tx" ? "transaction" : kind;
  return Object.entries(kind ? { ...lookups, ...named } : lookups).flatMap(([name, lookUp]) =>
    name.startsWith(wanted) ? [lookUp()] : [],
  );
}

/** The accounts that have had a public key, each once, and first those that it opened or still works for. */
async function accountsWith(reader: Reader, publicKey: string, mostPages: number, call: CallOptions) {
  const entries: verifier.Key[] = [];
  let [pages, more] = [0, true];
  for (; more && pages < mostPages; pages++) {
    const page = await reader.findKeys(publicKey, { ...call, from: (entries.at(-1)?.index ?? -1n) + 1n });
    entries.push(...page.keys);
    more = page.more;
  }
  const rank = ({ openedAccount, revoked }: verifier.Key) => 2 * Number(!openedAccount) + Number(revoked);
  const best = new Map<bigint, verifier.Key>();
  entries.sort((a, b) => rank(a) - rank(b)).forEach((key) => best.set(key.account, best.get(key.account) ?? key));
  const matches = [...best.values()].map((key): Match => ({
    name: `Account ${formatAccount(key.account)}`,
    to: href("account", key.account),
    detail:
      (key.openedAccount ? "was opened with this key" : "added this key, as anyone can without its owner’s consent") +
      (key.revoked ? ", and has revoked it" : ""),
    doubtful: !key.openedAccount || key.revoked,
  }));
  return { matches, pages, more };
}

/** What the verifier has no index for, which can take megabytes after a large dispute. */
function amongRecent(reader: Reader, hash: string, call: CallOptions): Promise<Match[]>[] {
  const roots = reader
    .batches({ ...call, limit: SEARCHED_BATCHES })
    .then(({ batches }) =>
      batches
        .filter((batch) => batch.trueRoot === hash || batch.roots.some(({ root }) => root === hash))
        .map((batch) => ({ name: `Batch ${batch.number}`, to: href("batch", batch.number), detail: "has this root" })),
    );
  const owned = stakes(reader, ({ owner }) => owner === hash, call);
  return [roots, owned, withdrawalsTo(reader, hash, call)];
}

const plainName = (name: string) => name.toUpperCase().replaceAll("/", "-");

async function search(reader: Reader, query: string, keyPages: number, call: CallOptions) {
  const [, kind = "", digits] = /^([a-z]*)\s*#?([\d,]+)$/.exec(query.toLowerCase()) ?? [];
  const [n, hash] = [wholeNumber(digits), hash32(query)];
  const lookups = hash ? [transaction(reader, hash, call)] : n !== undefined ? byNumber(reader, kind, n, call) : [];
  const account = accountIn(LETTERED.exec(query)?.[1]);
  if (!hash && account !== undefined) {
    lookups.push(...byNumber(reader, "account", account, call));
  }
  const [{ matches, dropped }, catalog, keys] = await Promise.all([
    gather(lookups),
    reader.refreshCatalog(call),
    hash ? accountsWith(reader, hash, keyPages, call) : { matches: [], pages: 1, more: false },
  ]);
  const markets = catalog.markets
    .filter(({ name }) => plainName(name).includes(plainName(query)))
    .map(({ name }) => ({ name, to: href("market", name), detail: "market" }));
  return { ...keys, matches: [...matches, ...keys.matches, ...markets], dropped };
}

async function gather(lookups: Promise<Match[]>[]) {
  let dropped = false;
  const unlessAbsent = (error: unknown): Match[] => {
    if (!isNotFound(error) && !isDropped(error)) {
      throw error;
    }
    dropped ||= isDropped(error);
    return [];
  };
  const found = await Promise.all(lookups.map((lookup) => lookup.catch(unlessAbsent)));
  return { matches: found.flat(), dropped };
}

function NoMatch({ query, dropped }: { query: string; dropped: boolean }) {
  if (dropped) {
    return (
      <Nothing title="This verifier cannot say">
        It does not keep all of the history, and “{query}” is not in what it has. Ask one that keeps more.
      </Nothing>
    );
  }
  const typed = LETTERED.exec(query)?.[1];
  if (typed && !hash32(query) && accountIn(typed) === undefined) {
    return (
      <Nothing title={`“${typed}” has a typing error`}>
        The last letter of an account’s number is a check, which does not match. Copy it again.
      </Nothing>
    );
  }
  return hash32(query) ? (
    <>
      <MaybeLost />
      <Nothing title="No match so far">
        A transaction appears here if it is posted, and the page keeps looking. An address or a root is found only among
        recent batches and unpaid withdrawals. Check for a typing error.
      </Nothing>
    </>
  ) : (
    <Nothing title={`Nothing matches “${query}”`}>
      Try “account 7”, “batch 12”, “tx 500”, “withdrawal 0” or “stake 3”, a market’s name, or the whole of a transaction
      id, a public key, an address or a root.
    </Nothing>
  );
}

/** An id or a number without the words and punctuation that are copied with it from a sentence. */
function tidy(typed: string): string {
  const bare = typed.replace(/^[\s([{"'“‘`]+|[\s)\]}"'”’`;:,.]+$/g, "");
  const id = bare.replace(/^(?:tx|transaction|id)\s+/i, "");
  return hash32(id) ? id : /^[a-z]*\s*#?[\d,]+[a-z]?$/i.test(bare) ? bare : typed;
}

export function Search({ query: typed }: { query: string }) {
  const query = tidy(typed);
  const [keyPages, setKeyPages] = useState(KEY_PAGES);
  const [all, setAll] = useState(false);
  const { reader, blockMs } = useChain();
  const polled = usePoll(
    (call) => search(reader, query, keyPages, call),
    [keyPages],
    (found) => (found?.pages ?? 1) * RETRY_BLOCKS * blockMs,
  );
  // A transaction's id is nothing else. Any other hash is also looked for among the recent, which holds up no answer.
  const indexed = polled.data?.matches;
  const hash = indexed && !indexed.some(({ to }) => to.startsWith(href("tx"))) ? hash32(query) : undefined;
  const recent = usePoll(
    async (call) => (hash ? (await gather(amongRecent(reader, hash, call))).matches : undefined),
    [hash],
    () => (hash ? RECENT_RETRY_BLOCKS * blockMs : Infinity),
  );
  const matches: Match[] = [...(indexed ?? []), ...(recent.data ?? [])];
  const looking = hash !== undefined && recent.data === undefined;
  const only =
    matches.length === 1 && !looking && !polled.data?.more && !matches[0]?.doubtful ? matches[0]?.to : undefined;
  useEffect(() => {
    if (only) {
      location.replace(only);
    }
  }, [only]);
  return (
    <>
      <Title text="Search" />
      <Loaded from={polled}>
        {({ dropped, more }) =>
          matches.length > 0 ? (
            <Card title={`Matches for “${query}”`}>
              <Table
                rows={all ? matches : matches.slice(0, LISTED_MATCHES)}
                empty=""
                columns={[
                  { head: "Match", cell: ({ name, to }) => <a href={to}>{name}</a> },
                  { head: "About", kind: "prose", cell: ({ detail }) => detail },
                ]}
              />
              {!all && matches.length > LISTED_MATCHES && (
                <button class="button" onClick={() => setAll(true)}>
                  Show all {number(matches.length)}
                </button>
              )}
              {more && (
                <button class="button" onClick={() => setKeyPages(2 * keyPages)}>
                  This key has more entries: search on
                </button>
              )}
            </Card>
          ) : (
            <NoMatch query={query} dropped={dropped} />
          )
        }
      </Loaded>
      {looking && (
        <p class="quiet">
          {recent.error
            ? "Recent roots, stakes and withdrawals could not be read."
            : "Still looking among recent roots, stakes and withdrawals."}
        </p>
      )}
    </>
  );
}
