import type { Catalog } from "@tidewell/quayside";
import type { ComponentChildren } from "preact";
import { useEffect, useId, useLayoutEffect, useRef, useState } from "preact/hooks";
import { useChain } from "../../../src/chain.js";
import { typedNumber } from "../number.js";
import { plainly } from "../words.js";
import { Icon } from "./icon.js";

interface Parent {
  children?: ComponentChildren;
}

/** One screen. `back` is a fragment to go to, or what to do. */
export function Screen({ title, back, children }: Parent & { title: string; back?: string | (() => void) }) {
  const heading = useRef<HTMLHeadingElement>(null);
  useLayoutEffect(() => {
    document.title = `${title} · Quayside`;
    heading.current?.focus({ preventScroll: true });
    scrollTo(0, 0);
  }, [title]);
  return (
    <div class="screen">
      <div class="heading">
        {back && (
          <button aria-label="Back" onClick={typeof back === "string" ? () => (location.hash = back) : back}>
            <Icon name="back" />
          </button>
        )}
        <h1 ref={heading} tabIndex={-1}>
          {title}
        </h1>
      </div>
      {children}
    </div>
  );
}

interface FormProps extends Parent {
  label: string;
  /** It runs once at a time. What it throws is shown. */
  onSubmit: () => unknown;
  kind?: "primary" | "danger" | "secondary";
}

export function Form({ label, onSubmit, kind = "primary", children }: FormProps) {
  const running = useRef(false);
  const alert = useRef<HTMLParagraphElement>(null);
  const [{ busy, error }, setState] = useState<{ busy?: boolean; error?: string }>({});
  useEffect(() => {
    alert.current?.scrollIntoView({ block: "nearest" });
  }, [error]);
  const submit = async () => {
    running.current = true;
    setState({ busy: true });
    try {
      await onSubmit();
      setState({});
    } catch (thrown) {
      setState({ error: plainly(thrown) });
    }
    running.current = false;
  };
  return (
    <form
      class="form"
      onInput={() => error && setState({})}
      onSubmit={(event) => {
        event.preventDefault();
        if (!running.current) {
          void submit();
        }
      }}
    >
      {children}
      {error && (
        <p class="notice bad" role="alert" ref={alert}>
          {error}
        </p>
      )}
      <button class={`button ${kind}`} aria-busy={busy} aria-disabled={busy}>
        {label}
      </button>
    </form>
  );
}

interface FieldProps extends Parent {
  label: string;
  value: string;
  onInput: (value: string) => void;
  hint?: ComponentChildren;
  inputMode?: "decimal" | "numeric" | "text";
  placeholder?: string;
  /** A long code, shown whole in fixed-width letters. */
  code?: boolean;
}

/** Its children stand beside the input. */
export function Field({ label, value, onInput, hint, code, children, ...rest }: FieldProps) {
  const id = useId();
  const input = {
    ...rest,
    id,
    value,
    "aria-describedby": hint ? `${id}-hint` : undefined,
    autoComplete: "off",
    autoCapitalize: "none" as const,
    spellcheck: false,
    onInput: (event: { currentTarget: { value: string } }) => onInput(event.currentTarget.value),
  };
  return (
    <div class="field">
      <label for={id}>{label}</label>
      <div>
        {code ? <textarea rows={3} {...input} /> : <input type="text" {...input} />}
        {children}
      </div>
      {hint && <small id={`${id}-hint`}>{hint}</small>}
    </div>
  );
}

interface ChoiceProps<T> {
  label: string;
  value: T;
  options: readonly { value: T; label: string; hint?: string }[];
  onInput: (value: T) => void;
}

/** A few options, side by side. */
export function Choice<T>({ label, value, options, onInput }: ChoiceProps<T>) {
  const name = useId();
  return (
    <div class="choice" role="radiogroup" aria-label={label}>
      {options.map((option) => (
        <label>
          <input type="radio" name={name} checked={option.value === value} onChange={() => onInput(option.value)} />
          <b>{option.label}</b>
          {option.hint && <small>{option.hint}</small>}
        </label>
      ))}
    </div>
  );
}

export function readAmount(catalog: Catalog, text: string, symbol: string) {
  const number = typedNumber(text);
  if (!/^\S+$/.test(number)) {
    throw new Error("enter the amount as one number, such as 1250.50");
  }
  const amount = catalog.parseAmount(`${number} ${symbol}`);
  if (amount.units === 0n) {
    throw new Error("the amount must be more than zero");
  }
  return amount;
}

/** An amount and its asset as typed: the field, and a reader that throws unless they are sound. */
export function useAmount(assets: readonly number[], start: { text?: string; symbol?: string } = {}) {
  const { catalog } = useChain();
  const [text, setText] = useState(start.text ?? "");
  const [symbol, setSymbol] = useState(
    () =>
      catalog.assets.find((asset) => !start.symbol || asset.symbol.toUpperCase() === start.symbol.toUpperCase())
        ?.symbol ?? "",
  );
  const symbols = new Set([...[0, ...assets].map((id) => catalog.asset(id).symbol), symbol]);
  return {
    asset: catalog.assets.find((asset) => asset.symbol === symbol)?.id ?? 0,
    read() {
      if (!symbol) {
        throw new Error("the link names no asset of this exchange. Ask its sender for a new one");
      }
      return readAmount(catalog, text, symbol);
    },
    field: (hint?: string) => (
      <Field label="Amount" value={text} onInput={setText} inputMode="decimal" hint={hint}>
        <select aria-label="Asset" value={symbol} onChange={(event) => setSymbol(event.currentTarget.value)}>
          {[...symbols].map((name) => (
            <option>{name}</option>
          ))}
        </select>
      </Field>
    ),
  };
}
