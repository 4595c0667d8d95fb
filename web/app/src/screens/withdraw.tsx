import { type Amount, checkOwner, formatAddress, NoQuoteError, parseChecksummed, withdraw } from "@tidewell/quayside";
import { useState } from "preact/hooks";
import { useChain } from "../../../src/chain.js";
import { Facts, Hash } from "../../../src/parts/layout.js";
import { Notice } from "../../../src/parts/states.js";
import { href } from "../../../src/route.js";
import { Spare } from "../keys.js";
import { Confirm } from "../parts/confirm.js";
import { Choice, Field, Form, Screen, useAmount } from "../parts/form.js";
import { type Session, useSession } from "../session.js";
import { liveKey } from "../standing.js";
import { type Action, changeDevice } from "../store.js";
import { isSpareDue } from "../upkeep.js";
import { inDays } from "../words.js";

type Money = Amount & { units: bigint };

interface Plan {
  to: string;
  amount: Money;
  /** The exchange's, on top of the amount. */
  fee: bigint;
  /** The provider's, if it is to be fast. */
  maxFee?: bigint;
}

/** A provider's fee of over this many percent is pointed out. */
const HIGH_FEE = 1n;

export const destinationOf = ({ fast, operations: [op] }: Action) =>
  fast?.to ?? (op?.kind === "withdraw" ? op.address : undefined);

export async function readAddress({ client, device, state }: Session, text: string): Promise<string> {
  const address = parseChecksummed(text.replace(/\s/g, ""), "the ledger address");
  await checkOwner(client.chain, address);
  if (address === device.phone.publicKey) {
    throw new Error("that is this phone’s own key, which cannot spend on the ledger");
  }
  if (state.keys.some((key) => key.publicKey === address && (key.openedAccount || address === device.sparePublic))) {
    throw new Error(
      "that is your sign-up code or spare key, from which this app cannot spend. Ask whoever is to get the money for their ledger address",
    );
  }
  return address;
}

/** The provider's fee for an amount, if that leaves anything to send on. */
export async function quoteFee({ client }: Session, amount: Money): Promise<bigint> {
  const [best] = await client.quoteWithdrawal(amount).catch((error: unknown) => {
    throw error instanceof NoQuoteError ? new Error("nobody offers to pay this amount early just now") : error;
  });
  if (best.price <= client.chain.ledgerFee) {
    throw new Error("the fees for a fast withdrawal would take all of this amount");
  }
  return best.fee;
}

/** The exchange's fee. An account that cannot pay it may take out all of an asset for nothing. */
function feeFor({ client, available }: Session, { asset, units }: Money): bigint {
  const money = (of: number, sum: bigint) => client.catalog.formatAmount(of, sum);
  const fee = client.chain.withdrawalFee;
  if (units > available(asset)) {
    throw new Error(`you have only ${money(asset, available(asset))} available`);
  }
  const onlyTheFee = asset === 0 && available(0) === fee && client.chain.rulesEdition >= 4;
  if ((available(0) < fee || onlyTheFee) && units === available(asset)) {
    return 0n;
  }
  if (available(0) < fee) {
    throw new Error(
      `you lack the fee of ${money(0, fee)}. Without it you can withdraw only all ${money(asset, available(asset))}`,
    );
  }
  if (asset === 0 && units + fee > available(0)) {
    throw new Error(`after the fee of ${money(0, fee)}, you can withdraw at most ${money(0, available(0) - fee)}`);
  }
  return fee;
}

/** Takes a purse from the paper that another phone has made. The old paper opens the old purse, and the new one does not. */
async function adoptPaper({ device, state }: Session, code: string): Promise<void> {
  const paper = Spare.parse(code);
  const [{ publicKey }, purse] = await Promise.all([paper.key(), paper.purse(device.phone.publicKey)]);
  if (!liveKey(state, publicKey) || device.unwanted.includes(publicKey)) {
    throw new Error("that is not this account’s present spare key");
  }
  await changeDevice((old) => ({ sparePublic: publicKey, spareEnded: false, purses: [purse, ...old.purses] }));
}

function Review({ plan: { to, amount, fee, maxFee }, wait, onBack }: { plan: Plan; wait: string; onBack: () => void }) {
  const chain = useChain();
  const { device } = useSession();
  const fast = maxFee === undefined ? undefined : { to, maxFee };
  const cost = fast ? fast.maxFee + chain.params.ledgerFee : 0n;
  const sum = chain.amount(amount.asset, amount.units);
  return (
    <Confirm
      title={`Withdraw ${sum}${fast ? ", fast" : ""}`}
      operations={[withdraw(fast ? device.purses[0].publicKey : to, amount)]}
      fast={fast}
      label={`Withdraw ${sum}`}
      onBack={onBack}
    >
      <Facts
        of={{
          To: <Hash of={formatAddress(to)} whole />,
          "Fee for speed": fast && chain.amount(0, cost),
          "You get": <b>{chain.amount(amount.asset, amount.units - cost)}</b>,
          "Exchange’s fee": fee
            ? `${chain.amount(0, fee)}, from your balance`
            : "None, the first time that you empty this asset. After that it fails without the fee.",
          Arrives: fast ? "In seconds. Keep the app open until then." : `In ${wait} at the soonest`,
        }}
      />
      {cost * 100n > amount.units * HIGH_FEE && (
        <Notice tone="warn" title={`Speed costs over ${(cost * 100n - 1n) / amount.units}% of this amount.`} />
      )}
      {fast && (
        <p class="quiet">
          If the offer falls through, it takes {wait} or more, and you must then open the app to finish it.
        </p>
      )}
    </Confirm>
  );
}

export function Withdraw() {
  const chain = useChain();
  const session = useSession();
  const amount = useAmount(session.state.balances.map(({ asset }) => asset));
  const last = session.actions.map(destinationOf).find(Boolean);
  const [to, setTo] = useState(last ? formatAddress(last) : "");
  const [fast, setFast] = useState(false);
  const [plan, setPlan] = useState<Plan>();
  const [paper, setPaper] = useState("");
  const { device, state } = session;
  const needsPaper = fast && !device.spare && !liveKey(state, device.sparePublic) && !isSpareDue(session);
  // Under a long window, the wait starts only at the end of a period.
  const { windowBlocks, periodBlocks } = chain.params;
  const blocks = windowBlocks + (periodBlocks && periodBlocks - (session.client.verifiedHeight % periodBlocks));
  const wait = inDays(chain.wait(blocks));
  // The paper may be replaced during a review, and the money must not pass through the old one's purse.
  if (plan && (plan.maxFee === undefined || liveKey(state, device.sparePublic))) {
    return <Review plan={plan} wait={wait} onBack={() => setPlan(undefined)} />;
  }
  const review = async () => {
    setPlan(undefined);
    const money = amount.read();
    const address = await readAddress(session, to);
    await session.client.refreshFees();
    const planned = { amount: money, fee: feeFor(session, money), to: address };
    if (fast && money.asset !== 0) {
      throw new Error(`only ${chain.catalog.asset(0).symbol} can be withdrawn fast`);
    }
    // A new phone finds a purse by the old phone's key on the chain.
    if (fast && device.spare) {
      throw new Error("a fast withdrawal needs this phone’s own key. See Account");
    }
    if (fast && isSpareDue(session)) {
      throw new Error("a fast withdrawal needs your new spare key, which does not work yet");
    }
    if (needsPaper) {
      await adoptPaper(session, paper);
      setPaper("");
    }
    setPlan({ ...planned, maxFee: fast ? await quoteFee(session, money) : undefined });
  };
  return (
    <Screen title="Withdraw" back={href()}>
      <Form label="Review" onSubmit={review}>
        <Choice
          label="Speed"
          value={fast}
          onInput={setFast}
          options={[
            { value: false, label: "Standard", hint: `${wait} or more` },
            { value: true, label: "Fast", hint: "Seconds, for a fee" },
          ]}
        />
        {amount.field(`${chain.amount(amount.asset, session.available(amount.asset))} available`)}
        <Field
          label="Ledger address"
          value={to}
          onInput={setTo}
          code
          hint="Where the money goes, outside the exchange. Paste it with its capitals, which catch typing errors."
        />
        {needsPaper && (
          <Field
            label="Spare key"
            value={paper}
            onInput={setPaper}
            code
            hint="It has been replaced. Type the present one once, so that only it can find this money if you lose the phone."
          />
        )}
      </Form>
    </Screen>
  );
}
