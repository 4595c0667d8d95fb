import { useState } from "preact/hooks";
import { lazy } from "./lazy.js";

/** Its encoder is kept out of the first download. */
export const QrCode = lazy(async () => (await import("../later.js")).QrCode);

/** Buttons that copy a text, and that hand it to another app where the browser can. */
export function Share({ text, what }: { text: string; what: string }) {
  const [said, say] = useState<string>();
  const copy = () =>
    navigator.clipboard.writeText(text).then(
      () => say("Copied"),
      () => say("Could not copy"),
    );
  return (
    <div class="pair">
      <button type="button" class="button" aria-live="polite" onClick={() => void copy()} onBlur={() => say(undefined)}>
        {said ?? `Copy ${what}`}
      </button>
      {"share" in navigator && (
        <button type="button" class="button" onClick={() => void navigator.share({ text }).catch(() => undefined)}>
          Share
        </button>
      )}
    </div>
  );
}
