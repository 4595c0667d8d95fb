import type { ComponentChildren } from "preact";
import { useEffect, useState } from "preact/hooks";
import { moment } from "../../../src/format.js";
import { Notice } from "../../../src/parts/states.js";
import { usePoll } from "../../../src/poll.js";
import { href } from "../../../src/route.js";
import { TwinError } from "../act.js";
import { doneElsewhere, type Repeated } from "../elsewhere.js";
import { useSession } from "../session.js";
import type { Action, Fast, Intent } from "../store.js";
import { plainly } from "../words.js";
import { Form, Screen } from "./form.js";

interface Props extends Pick<Intent, "title" | "operations" | "invoice"> {
  fast?: Pick<Fast, "to" | "maxFee">;
  label: string;
  onBack: () => void;
  /** By default, it goes to the receipt. */
  onSent?: (id: string) => void;
  children?: ComponentChildren;
}

function destination({ operations: [op], fast }: Pick<Props, "operations" | "fast">): string | undefined {
  return (fast?.to ?? (op?.kind === "withdraw" ? op.address : undefined))?.toLowerCase();
}

/** Has the browser's Back do what the screen's arrow does, where the browser lets a page do that. */
function useBrowserBack(onBack: (() => void) | undefined): void {
  useEffect(() => {
    if (!onBack || !("navigation" in window)) {
      return undefined;
    }
    const leaving = (event: NavigateEvent) => {
      const goesBack = event.destination.index < (navigation.currentEntry?.index ?? 0);
      if (event.navigationType === "traverse" && goesBack && event.cancelable) {
        event.preventDefault();
        onBack();
      }
    };
    navigation.addEventListener("navigate", leaving);
    return () => navigation.removeEventListener("navigate", leaving);
  }, [onBack]);
}

/** The last look before signing. However often its button is pressed, it signs once. */
export function Confirm({ title, operations, invoice, fast, label, onBack, onSent, children }: Props) {
  const session = useSession();
  const { act } = session;
  const look = () => doneElsewhere(session, operations[0]);
  const { data: atFirst } = usePoll(look, [], () => Infinity);
  const [since, setSince] = useState<Repeated>();
  const elsewhere = since ?? atFirst;
  const [meant, setMeant] = useState<bigint>();
  const [id] = useState(() => crypto.randomUUID());
  const [twin, setTwin] = useState<Action>();
  const [besides, setBesides] = useState<string>();
  const [signing, setSigning] = useState(false);
  useBrowserBack(signing ? undefined : onBack);
  const send = async () => {
    setSigning(true); // going back would look like calling it off
    try {
      const latest = await look();
      if (latest && latest.timeMs !== meant) {
        setSince(latest);
        throw new Error("tick the box if you mean to do it a second time");
      }
      await act({ id, title, operations, invoice, fast: fast && { ...fast, offering: true } }, { besides });
    } catch (error) {
      setSigning(false);
      if (!(error instanceof TwinError) || error.twin.id === twin?.id) {
        throw new Error(`${plainly(error)} Nothing was sent now.`, { cause: error });
      }
      setTwin(error.twin);
      return;
    }
    if (onSent) {
      onSent(id);
    } else {
      location.replace(href("action", id));
    }
  };
  return (
    <Screen title="Check and confirm" back={signing ? undefined : onBack}>
      {/* The second half of a double tap on the screen before must not confirm this one. */}
      <div onClickCapture={(event) => event.detail > 1 && event.preventDefault()}>
        <Form label={label} onSubmit={send}>
          <section class="card">
            <h2 class="summary">{title}</h2>
            {children}
          </section>
          {elsewhere && (
            <Notice tone="warn" title={`You ${elsewhere.what} a short while ago.`}>
              That was on {moment(elsewhere.timeMs)}, and this phone has no receipt for it.
              <label class="tick">
                <input
                  type="checkbox"
                  checked={meant === elsewhere.timeMs}
                  onInput={(event) => setMeant(event.currentTarget.checked ? elsewhere.timeMs : undefined)}
                />
                Do it once more
              </label>
            </Notice>
          )}
          {twin && (
            <Notice
              tone="warn"
              title={
                destination(twin) === destination({ operations, fast })
                  ? "You have sent this already."
                  : "You have just withdrawn as much to another address."
              }
            >
              <a href={href("action", twin.id)}>
                {twin.title}, {moment(twin.madeMs)}
              </a>
              <label class="tick">
                <input
                  type="checkbox"
                  checked={besides === twin.id}
                  onInput={(event) => setBesides(event.currentTarget.checked ? twin.id : undefined)}
                />
                Send it a second time
              </label>
            </Notice>
          )}
        </Form>
      </div>
    </Screen>
  );
}
