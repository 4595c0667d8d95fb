import { useMemo, useState } from "preact/hooks";
import { encode } from "uqr";

export function QrCode({ text, label }: { text: string; label: string }) {
  const { size, path } = useMemo(() => {
    const { size, data } = encode(text, { border: 4, ecc: "M" });
    return { size, path: data.flatMap((row, y) => row.map((dark, x) => (dark ? `M${x} ${y}h1v1h-1z` : ""))).join("") };
  }, [text]);
  return (
    <svg class="qr" role="img" aria-label={label} viewBox={`0 0 ${size} ${size}`}>
      <path d={path} />
    </svg>
  );
}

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
