import { useEffect, useState } from "preact/hooks";
import { useChain } from "../../../src/chain.js";
import { counted, moment } from "../../../src/format.js";
import { Card } from "../../../src/parts/layout.js";
import { Loaded, Notice } from "../../../src/parts/states.js";
import { usePoll } from "../../../src/poll.js";
import { Form } from "../parts/form.js";
import { useSession } from "../session.js";
import { type Month, monthsBetween, readMonth } from "./month.js";

/** The months are the chain's, since a phone's clock can be wrong. */
export function Download() {
  const { reader, genesis } = useChain();
  const polled = usePoll(
    async (call) => {
      const [last] = (await reader.blocks({ ...call, limit: 1 })).blocks;
      return last && monthsBetween(Date.parse(genesis.created), Number(last.timeMs));
    },
    [],
    (months) => (months ? Infinity : 0),
  );
  return (
    <Card title="Monthly statement" note="by UTC">
      <Loaded from={polled}>{(months) => months && <Picker months={months} />}</Loaded>
    </Card>
  );
}

function Picker({ months }: { months: Month[] }) {
  const { client, account } = useSession();
  const [month, setMonth] = useState(months[0]);
  const [read, setRead] = useState<number>();
  const [done, setDone] = useState<Awaited<ReturnType<typeof readMonth>> & { url: string }>();
  const [stop] = useState(() => new AbortController());
  useEffect(() => () => stop.abort(), []);
  useEffect(() => done && (() => URL.revokeObjectURL(done.url)), [done]);
  const download = async (chosen: Month) => {
    setDone(undefined);
    const whole = await readMonth(client, account, chosen, { signal: stop.signal, progress: setRead }).finally(() =>
      setRead(undefined),
    );
    const url = URL.createObjectURL(whole.file);
    Object.assign(document.createElement("a"), { href: url, download: whole.file.name }).click();
    setDone({ ...whole, url });
  };
  return (
    <>
      <Form label="Download CSV" onSubmit={() => month && download(month)}>
        <div class="field months">
          <select
            aria-label="Month"
            value={month?.id}
            onChange={(event) => setMonth(months[event.currentTarget.selectedIndex])}
          >
            {months.map(({ id, name }) => (
              <option value={id}>{name}</option>
            ))}
          </select>
        </div>
      </Form>
      {read !== undefined && <p class="source">{counted(read, "entry", "entries")} so far. Keep this screen open.</p>}
      {done && (
        <Notice tone="good" title={`${counted(done.lines, "entry", "entries")}, and the balances add up.`}>
          {done.upToMs !== undefined && `It covers the month only up to ${moment(done.upToMs)}. `}
          <a href={done.url} download={done.file.name}>
            Save it again
          </a>
        </Notice>
      )}
    </>
  );
}
