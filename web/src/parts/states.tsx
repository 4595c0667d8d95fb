/** What a page shows when it has no data to show, or must qualify it. */
import { DeadlineError, isNotFound } from "@tidewell/quayside";
import type { ComponentChildren } from "preact";
import { sentence } from "../format.js";
import type { Polled } from "../poll.js";

export type Tone = "good" | "bad" | "warn" | "info" | "plain";

export function Notice({ tone, title, children }: { tone: Tone; title: string; children?: ComponentChildren }) {
  return (
    <p class={`notice ${tone}`} role="status">
      <strong>{title}</strong> {children}
    </p>
  );
}

export function Nothing({ title, children }: { title: string; children?: ComponentChildren }) {
  return (
    <div class="nothing">
      <strong>{title}</strong>
      <p>{children}</p>
    </div>
  );
}

/** The node's own words, without the code that the API puts first. */
function explain(error: Error): string {
  const { message } = error instanceof DeadlineError && error.cause instanceof Error ? error.cause : error;
  if (error instanceof DeadlineError && /^\[(unknown|canceled)\]/.test(message)) {
    return "No whole answer came in time: the verifier is down, or the link to it is slow."; // the rest is the browser's jargon
  }
  return sentence(message.replace(/^\[\w+\] /, ""));
}

/** Draws data once it has come. Until then it shows a placeholder, or the reason. */
export function Loaded<T>({
  from: { data, error },
  children,
}: {
  from: Polled<T>;
  children: (data: T) => ComponentChildren;
}) {
  if (data !== undefined) {
    return (
      <div class={error ? "stack outdated" : "stack"}>
        {error && (
          <Notice tone="warn" title="This could not be refreshed.">
            {explain(error)}
          </Notice>
        )}
        {children(data)}
      </div>
    );
  }
  if (error) {
    return (
      <Nothing title={isNotFound(error) ? "Not found" : "This could not be loaded"}>
        {explain(error)} The page keeps trying.
      </Nothing>
    );
  }
  return (
    <div class="loading" role="progressbar" aria-label="Loading">
      <i />
      <i />
      <i />
    </div>
  );
}
