/** The part of the payment form that turns a payment into an earmark. */
import { formatAccount, type Whole } from "@tidewell/quayside";
import { useState } from "preact/hooks";
import { EARMARKS_EDITION, useChain } from "../../../src/chain.js";
import { Facts } from "../../../src/parts/layout.js";
import { Choice, Field } from "../parts/form.js";
import { isListed } from "../parts/fee.js";
import { useSession } from "../session.js";
import { readAccount, readTypedAccount } from "../standing.js";
import { inDays } from "../words.js";

const DAY_MS = 86_400_000;
const USUAL_DAYS = 30;
const MOST_DAYS = 90;
const WHENS = [
  { value: false, label: "Now" },
  { value: true, label: "On delivery", hint: "Set it aside first" },
];

export interface Delivery {
  lastBlock: Whole;
  arbiter?: Whole;
}

/** The fields, and a reader that throws unless they are sound. It gives nothing for a payment that is made now. */
export function useDelivery() {
  const { client, account } = useSession();
  const [later, setLater] = useState(false);
  const [days, setDays] = useState(String(USUAL_DAYS));
  const [named, setNamed] = useState("");
  return {
    later,
    async read(payee: bigint, asset: number, invoice: string): Promise<Delivery | undefined> {
      if (!later) {
        return undefined;
      }
      if (!invoice) {
        throw new Error("enter the invoice number. Money is set aside under that");
      }
      if (isListed(client, asset)) {
        throw new Error(`${client.catalog.asset(asset).symbol} cannot be set aside, since it was listed later`);
      }
      if (!/^\d+$/.test(days.trim()) || Number(days) < 1 || Number(days) > MOST_DAYS) {
        throw new Error(`enter a whole number of days, from 1 to ${MOST_DAYS}`);
      }
      const arbiter = named.trim() ? readTypedAccount(named.trim()) : undefined;
      if (arbiter === account || arbiter === payee) {
        throw new Error("the arbiter must be a third account");
      }
      if (arbiter !== undefined && !(await readAccount(client, arbiter))) {
        throw new Error(`there is no account ${formatAccount(arbiter)}`);
      }
      return { lastBlock: await client.blockIn(Number(days) * DAY_MS), arbiter };
    },
    fields: client.chain.rulesEdition >= EARMARKS_EDITION && (
      <>
        <Choice label="When to pay" value={later} options={WHENS} onInput={setLater} />
        {later && (
          <>
            <Field
              label="Days to keep it aside"
              value={days}
              onInput={setDays}
              inputMode="numeric"
              hint={`Up to ${MOST_DAYS}. What you have not released by then comes back.`}
            />
            <Field
              label="Arbiter"
              value={named}
              onInput={setNamed}
              hint="Optional. The number of a third account that you both trust to settle a quarrel."
            />
          </>
        )}
      </>
    ),
  };
}

export function DeliveryFacts({ lastBlock, arbiter }: Delivery) {
  const chain = useChain();
  const [blocks] = useState(BigInt(lastBlock) - chain.reader.verifiedHeight);
  return (
    <>
      <Facts
        of={{
          Arbiter: arbiter === undefined ? "None" : formatAccount(BigInt(arbiter)),
          "Runs out": `in ${inDays(chain.wait(blocks))}`,
        }}
      />
      <p class="quiet">
        Check the account number with the payee. Until this runs out you can release the money to the payee, but you
        cannot spend it or take it back.
        {arbiter !== undefined && " The arbiter can release it without asking you."}
      </p>
    </>
  );
}
