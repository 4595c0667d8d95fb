/** Money that a fast withdrawal left in a purse, as when its phone was lost before it could send it on. */
import { formatAddress } from "@tidewell/quayside";
import { useState } from "preact/hooks";
import { useChain } from "../../../src/chain.js";
import { Card, Hash } from "../../../src/parts/layout.js";
import { Notice } from "../../../src/parts/states.js";
import { usePoll } from "../../../src/poll.js";
import { href } from "../../../src/route.js";
import { failureOf, isUnderWay } from "../act.js";
import { type HeldKey, Spare } from "../keys.js";
import { type LedgerAccount, signSend, submitSend } from "../ledger.js";
import { Field, Form, Screen } from "../parts/form.js";
import { adopt, isAbandoned, lookInto, type Orphan, pursesOf, recentWithdrawals } from "../purses.js";
import { useSession } from "../session.js";
import { changeDevice } from "../store.js";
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

function Unpaid({ orphan }: { orphan: Orphan }) {
  const chain = useChain();
  const session = useSession();
  const [to, setTo] = useState("");
  const finish = async () => {
    location.hash = href("action", await adopt(session.client, orphan, await readAddress(session, to)));
  };
  return (
    <Card title="A withdrawal is not finished">
      <p>
        Another phone began a fast withdrawal of {chain.amount(0, orphan.payout.amount)}, which was not paid early. Say
        where it is to go.
      </p>
      <Form label="Finish it here" onSubmit={finish}>
        <Field label="Ledger address" value={to} onInput={setTo} code />
      </Form>
    </Card>
  );
}

/** A purse comes from the paper of its day, which may since have been replaced. */
export function FindWithdrawal() {
  const session = useSession();
  const [code, setCode] = useState("");
  const find = async () => {
    const purses = (await pursesOf(Spare.parse(code), session.state)).filter((one) => isAbandoned(session, one));
    const { unpaid, filled } = await lookInto(session.client, purses, await recentWithdrawals(session, purses));
    const used = [...unpaid.map(({ payout }) => payout.to), ...filled.map(({ purse }) => purse.publicKey)];
    if (used.length === 0) {
      throw new Error("no withdrawal is waiting for this paper. If its phone still has a key, revoke that first");
    }
    await changeDevice((old) => ({
      purses: [
        old.purses[0],
        ...old.purses.slice(1).filter(({ publicKey }) => !used.includes(publicKey)),
        ...purses.filter(({ publicKey }) => used.includes(publicKey)),
      ],
    }));
    location.hash = href();
  };
  return (
    <Screen title="Find a fast withdrawal" back={href("account")}>
      <p>If a phone was lost before its fast withdrawal arrived, the spare key of that day finds the money.</p>
      <Form label="Find it" onSubmit={find}>
        <Field label="Spare key" value={code} onInput={setCode} code hint="It may have been replaced since." />
      </Form>
    </Screen>
  );
}

export function Leftovers() {
  const chain = useChain();
  const session = useSession();
  const { client, device, actions } = session;
  const [sends, setSends] = useState<Send[]>([]);
  // Of two sends from a purse, the ledger takes the first.
  const note = (send: Send) =>
    setSends((old) => (old.some(({ purse }) => purse === send.purse) ? old : [...old, send]));
  const open = actions.filter(
    (action) => action.fast && !action.fast.delivered && (isUnderWay(action) || (action.posted && !failureOf(action))),
  );
  const busy = open.flatMap(({ operations: [op] }) => (op?.kind === "withdraw" ? [op.address] : []));
  const abandoned = device.purses.filter((purse) => isAbandoned(session, purse));
  const own = actions.some(({ fast }) => fast)
    ? device.purses.filter(({ phone }) => phone === device.phone.publicKey)
    : [];
  const idle = [...own, ...abandoned].filter(({ publicKey }) => !busy.includes(publicKey));
  const { data: recent } = usePoll(
    () => recentWithdrawals(session, abandoned),
    [abandoned.length],
    (found) => (found ? Infinity : 0),
  );
  const orphans = recent?.filter(({ posted }) => !actions.some(({ transactionId }) => transactionId === posted.id));
  const { data: { unpaid = [], filled = [] } = {} } = usePoll(
    () => lookInto(client, idle, orphans ?? []),
    [idle.length, orphans?.length],
    (found) => (found?.filled.length !== 0 ? 0 : found.unpaid.length > 0 ? 5 * chain.blockMs : LOOK_MS),
  );
  return (
    <>
      {unpaid.map((orphan) => (
        <Unpaid key={orphan.posted.id} orphan={orphan} />
      ))}
      {filled.map((found) => (
        <Leftover key={found.purse.publicKey} {...found} onSend={note} />
      ))}
      {sends
        .filter((send) => !filled.some(({ purse }) => purse.publicKey === send.purse))
        .map(({ purse, to, amount }) => (
          <Notice key={purse} tone="good" title="Arrived.">
            {chain.amount(0, amount)} has been paid to <Hash of={formatAddress(to)} />.
          </Notice>
        ))}
    </>
  );
}
