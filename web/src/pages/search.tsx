import { type CallOptions, isDropped, isNotFound, type Reader } from "@tidewell/quayside";
import { useEffect } from "preact/hooks";
import { useChain } from "../chain.js";
import { counted, number } from "../format.js";
import { Card, Table, Title } from "../parts/layout.js";
import { Loaded, Nothing } from "../parts/states.js";
import { usePoll } from "../poll.js";
import { hash32, href, wholeNumber } from "../route.js";

interface Match {
  name: string;
  to: string;
  detail: string;
}

/** Roots have no index, so they are looked for in this many of the latest batches. */
const SEARCHED_BATCHES = 1000;

function unlessAbsent(error: unknown): Match[] {
  if (isNotFound(error) || isDropped(error)) {
    return [];
  }
  throw error;
}

function transaction(reader: Reader, which: string | bigint, call: CallOptions): Promise<Match[]> {
  return reader.transaction(which, call).then(({ transaction: tx }) =>
    tx
      ? [
          {
            name: `Transaction #${number(tx.number)}`,
            to: href("tx", tx.number),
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
      return [{ name: `Account ${n}`, to: href("account", n), detail: counted(openOrders, "open order") }];
    },
    batch: async () => {
      const { batch } = await reader.dispute(n, { ...call, limit: 1 });
      return [{ name: `Batch ${n}`, to: href("batch", n), detail: counted(batch?.transactions ?? 0, "transaction") }];
    },
    transaction: () => transaction(reader, n, call),
  };
  const wanted = kind === "tx" ? "transaction" : kind;
  return Object.entries(lookups).flatMap(([name, lookUp]) => (name.startsWith(wanted) ? [lookUp()] : []));
}

function byHash(reader: Reader, hash: string, call: CallOptions): Promise<Match[]>[] {
  const keys = reader.findKeys(hash, call).then(({ keys }) =>
    keys.map((key) => ({
      name: `Account ${key.account}`,
      to: href("account", key.account),
      detail: `has this public key, as key ${key.index}`,
    })),
  );
  const roots = reader
    .batches({ ...call, limit: SEARCHED_BATCHES })
    .then(({ batches }) =>
      batches
        .filter((batch) => batch.trueRoot === hash || batch.roots.some(({ root }) => root === hash))
        .map((batch) => ({ name: `Batch ${batch.number}`, to: href("batch", batch.number), detail: "has this root" })),
    );
  return [transaction(reader, hash, call), keys, roots];
}

async function search(reader: Reader, query: string, call: CallOptions): Promise<Match[]> {
  const [, kind = "", digits] = /^([a-z]*)\s*#?([\d,]+)$/.exec(query.toLowerCase()) ?? [];
  const [n, hash] = [wholeNumber(digits), hash32(query)];
  const lookups = hash ? byHash(reader, hash, call) : n !== undefined ? byNumber(reader, kind, n, call) : [];
  const markets = reader.chain.markets
    .filter(({ name }) => name.toUpperCase().includes(query.toUpperCase().replace("/", "-")))
    .map(({ name }) => ({ name, to: href("market", name), detail: "market" }));
  return [...(await Promise.all(lookups.map((lookup) => lookup.catch(unlessAbsent)))).flat(), ...markets];
}

export function Search({ query }: { query: string }) {
  const { reader } = useChain();
  const polled = usePoll(
    (call) => search(reader, query, call),
    [],
    (matches) => (matches ? Infinity : 0),
  );
  const only = polled.data?.length === 1 ? polled.data[0]?.to : undefined;
  useEffect(() => {
    if (only) {
      location.replace(only);
    }
  }, [only]);
  return (
    <>
      <Title text="Search" />
      <Loaded from={polled}>
        {(matches) =>
          matches.length > 0 ? (
            <Card title={`Matches for “${query}”`}>
              <Table
                rows={matches}
                empty=""
                columns={[
                  { head: "Match", cell: ({ name, to }) => <a href={to}>{name}</a> },
                  { head: "About", cell: ({ detail }) => detail },
                ]}
              />
            </Card>
          ) : (
            <Nothing title={`Nothing matches “${query}”`}>
              Try a number such as “account 7”, “batch 12” or “tx 500”, a market’s name, or all 64 digits of a
              transaction id, a public key or a root.
            </Nothing>
          )
        }
      </Loaded>
    </>
  );
}
