import { formatAccount } from "@tidewell/quayside";
import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import { moment } from "../../../src/format.js";
import { Facts } from "../../../src/parts/layout.js";
import { Spare } from "../keys.js";
import { Field, Form, Screen } from "./form.js";

interface Props {
  account?: bigint;
  label: string;
  onBack: () => void;
  onKept: (spare: Spare) => Promise<void>;
  children?: ComponentChildren;
}

/** Makes a spare key, shows it for printing, and goes on only once the user has typed it back. */
export function NewSpare({ account, label, onBack, onKept, children }: Props) {
  const [{ spare, madeMs }] = useState(() => ({ spare: new Spare(), madeMs: Date.now() }));
  const [typed, setTyped] = useState<string>();
  if (typed !== undefined) {
    const check = () => {
      if (Spare.parse(typed).groups.join() !== spare.groups.join()) {
        throw new Error("that is another spare key. Go back, and keep the one shown there");
      }
      return onKept(spare);
    };
    return (
      <Screen title="Check your copy" back={() => setTyped(undefined)}>
        <p>Type the spare key from your paper. The app never shows it again.</p>
        <Form label={label} onSubmit={check}>
          <Field label="Spare key" value={typed} onInput={setTyped} code hint="Capitals and spaces do not matter." />
          {children}
        </Form>
      </Screen>
    );
  }
  return (
    <Screen title="Keep your spare key" back={onBack}>
      <p>
        If you lose this phone or clear its browser, this key is the only way back to your money. Print it or write it
        down{account !== undefined && ", with the account number"}.
      </p>
      <section class="card paper" aria-label="Spare key">
        <h2>Quayside spare key</h2>
        <code class="groups">
          {spare.groups.map((group) => (
            <span>{group} </span>
          ))}
        </code>
        <Facts
          of={{
            Account: account !== undefined && formatAccount(account),
            App: location.origin + location.pathname,
            Made: moment(madeMs),
          }}
        />
        <p>
          <b>Anyone who reads it can take your money.</b> Nobody from the exchange will ask for it. On a new phone, open
          the app and choose “I have a spare key”.
        </p>
      </section>
      <button class="button" onClick={() => print()}>
        Print
      </button>
      <button class="button primary" onClick={() => setTyped("")}>
        I have kept it
      </button>
    </Screen>
  );
}
