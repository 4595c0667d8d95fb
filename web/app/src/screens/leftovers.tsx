/** Money that a fast withdrawal left in a purse, as when its phone was lost before it could send it on. */
import { formatAddress } from "@tidewell/quayside";
import { useState } from "preact/hooks";
import { useChain } from "../../../src/chain.js";
import { Card, Hash } from "../../../src/parts/layout.js";
import { Notice } from "../../../src/parts/states.js";
import { usePoll } from "../../../src/poll.js";
import { failureOf, isUnderWay } from "../act.js";
import type { HeldKey } from "../keys.js";
import { type LedgerAccount, ledgerAccount, signSend, submitSend } from "../ledger.js";
import { Field, Form } from "../parts/form.js";
import { useSession } from "../session.js";
import { liveKey } from "../standing.js";
import { readAddress } from "./withdraw.js";

const LOOK_MS = 600_000;

interface Send {
  purse: string;
  to: string;
  amount: bigint;
}

type Props = LedgerAccount & { purse: HeldKey; onSend: (send: Send) => void };

function Leftover({ purse, balance, next, fee, onSend }: Props) {
  const chain = useChain();
  const session = useSession();
  const { client } = session;
  const [to, setTo] = useState("");
  const amount = balance - fee;
  // It sends all that there is, under the nonce that came with the balance, so a second try cannot pay again.
  const send = async () => {
    const address = await readAddress(session, to);
    const refusal = await submitSend(client, await signSend(client, purse, next, address, amount));
    if (refusal) {
      throw new Error(refusal);
    }
    onSend({ purse: purse.publicKey, to: address, amount });
  };
  return (
    <Card title="A withdrawal is waiting for you">
      <p>A fast withdrawal left {chain.amount(0, balance)} on the ledger, and did not get to send it on.</p>
      <Form label={`Send ${chain.amount(0, amount)}`} onSubmit={send}>
        <Field label="Ledger address" value={to} onInput={setTo} code />
      </Form>
    </Card>
  );
}

export function Leftovers() {
  const chain = useChain();
  const { client, device, actions, state } = useSession();
  const [sends, setSends] = useState<Send[]>([]);
  // Of two sends from a purse, the ledger takes the first.
  const note = (send: Send) =>
    setSends((old) => (old.some(({ purse }) => purse === send.purse) ? old : [...old, send]));
  const open = actions.filter(
    (action) => action.fast && !action.fast.delivered && (isUnderWay(action) || (action.posted && !failureOf(action))),
  );
  const busy = open.flatMap(({ operations: [op] }) => (op?.kind === "withdraw" ? [op.address] : []));
  // A phone that still has the account sends its own money on.
  const mayHold = (phone: string) =>
    phone === device.phone.publicKey ? actions.some(({ fast }) => fast) : !liveKey(state, phone);
  const idle = device.purses.filter(({ publicKey, phone }) => mayHold(phone) && !busy.includes(publicKey));
  const { data = [] } = usePoll(
    async () => {
      const all = idle.map(async (purse) => ({ purse, ...(await ledgerAccount(client, purse.publicKey)) }));
      return (await Promise.all(all)).filter(({ balance, fee }) => balance > fee);
    },
    [idle.length],
    (found) => (found?.length === 0 ? LOOK_MS : 0),
  );
  return (
    <>
      {data.map((found) => (
        <Leftover key={found.purse.publicKey} {...found} onSend={note} />
      ))}
      {sends
        .filter((send) => !data.some(({ purse }) => purse.publicKey === send.purse))
        .map(({ purse, to, amount }) => (
          <Notice key={purse} tone="good" title="Arrived.">
            {chain.amount(0, amount)} has been paid to <Hash of={formatAddress(to)} />.
          </Notice>
        ))}
    </>
  );
}
