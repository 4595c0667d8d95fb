import { formatAccount } from "@tidewell/quayside";
import type { ComponentChildren } from "preact";
import { useEffect, useState } from "preact/hooks";
import { moment } from "../../../src/format.js";
import { Facts } from "../../../src/parts/layout.js";
import { Notice } from "../../../src/parts/states.js";
import { Spare } from "../keys.js";
import { settings } from "../settings.js";
import { Field, Form, Screen } from "./form.js";

interface Props {
  account?: bigint;
  label: string;
  onBack: () => void;
  onKept: (spare: Spare) => Promise<void>;
  children?: ComponentChildren;
}

/** A paper that has been shown, and not yet typed back. It holds no secret, since the user types that. */
interface Unfinished {
  publicKey: string;
  account?: string;
  madeMs: number;
}

const UNFINISHED = `quayside ${settings.chainId} paper`;

export const unfinishedPaper = () =>
  (JSON.parse(localStorage.getItem(UNFINISHED) ?? "null") ?? undefined) as Unfinished | undefined;

/** What to do with the paper that a new one replaces. */
export function OldPaperAdvice({ isPoor, hasOwnKey }: { isPoor: boolean; hasOwnKey: boolean }) {
  return (
    <>
      {isPoor && (
        <Notice tone="warn" title="The account cannot pay that yet.">
          The old paper goes on working until the new one does, so keep both while the app says so.
          {!hasOwnKey && " Until the account can pay, this phone may ask for the paper at each visit."}
        </Notice>
      )}
      <p class="quiet">
        If a fast withdrawal has not arrived, keep the old paper safe until it has. Another phone needs it to find that
        money.
      </p>
    </>
  );
}

/**
 * Makes a spare key, shows it for printing, and goes on only once the user has typed it back.
 * After a reload it asks for the paper that it has shown, since that may have been printed.
 */
export function NewSpare({ account, label, onBack, onKept, children }: Props) {
  const [{ spare, madeMs, begun }] = useState(() => {
    const paper = unfinishedPaper();
    return {
      spare: new Spare(),
      madeMs: Date.now(),
      begun: paper?.account === account?.toString() ? paper : undefined,
    };
  });
  const [voided, setVoided] = useState<Unfinished>();
  const resumed = voided ? undefined : begun;
  const [typed, setTyped] = useState(begun && "");
  useEffect(() => {
    if (!resumed) {
      void spare.key().then(({ publicKey }) => {
        localStorage.setItem(UNFINISHED, JSON.stringify({ publicKey, account: account?.toString(), madeMs }));
      });
    }
  }, [resumed]);
  const leave = () => {
    localStorage.removeItem(UNFINISHED);
    onBack();
  };
  if (typed !== undefined) {
    const check = async () => {
      const paper = Spare.parse(typed);
      if ((await paper.key()).publicKey !== (resumed ?? (await spare.key())).publicKey) {
        throw new Error("that is another spare key. Go back, and keep the one shown there");
      }
      await onKept(paper);
      localStorage.removeItem(UNFINISHED);
    };
    const showPaper = () => {
      setVoided(begun);
      setTyped(undefined);
    };
    return (
      <Screen title="Check your copy" back={showPaper}>
        {resumed && (
          <Notice tone="warn" title={`The spare key that you made on ${moment(resumed.madeMs)} does not work yet.`}>
            Type it to finish. If you did not keep it, go back for another.
          </Notice>
        )}
        <p>Type the spare key from your paper. The app never shows it again.</p>
        <Form label={label} onSubmit={check}>
          <Field label="Spare key" value={typed} onInput={setTyped} code hint="Capitals and spaces do not matter." />
          {children}
        </Form>
      </Screen>
    );
  }
  return (
    <Screen title="Keep your spare key" back={leave}>
      {voided && (
        <Notice tone="warn" title={`The paper of ${moment(voided.madeMs)} will never work.`}>
          Destroy it, and keep this one instead.
        </Notice>
      )}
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
