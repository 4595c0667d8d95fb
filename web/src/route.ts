import { parseAccount } from "@tidewell/quayside";
import { useEffect, useState } from "preact/hooks";

/** Returns the fragment that leads to a page, such as #/batch/12. */
export function href(...parts: (string | number | bigint)[]): string {
  return `#/${parts.map((part) => encodeURIComponent(String(part))).join("/")}`;
}

function decode(part: string): string {
  try {
    return decodeURIComponent(part);
  } catch {
    return part; // a stray % is just text
  }
}

/** The parts of the present fragment. */
export function useRoute(): string[] {
  const [hash, setHash] = useState(location.hash);
  useEffect(() => {
    const changed = () => setHash(location.hash);
    addEventListener("hashchange", changed);
    changed();
    return () => removeEventListener("hashchange", changed);
  }, []);
  return hash.replace(/^#\/?/, "").split("/").map(decode);
}

/** Reads a 64-bit number, with or without commas between its thousands. */
export function wholeNumber(text = ""): bigint | undefined {
  const value = /^(\d{1,20}|\d{1,3}(,\d{3}){1,6})$/.test(text) ? BigInt(text.replaceAll(",", "")) : undefined;
  return value !== undefined && value < 2n ** 64n ? value : undefined;
}

/** Reads an id, a key or a root. */
export function hash32(text = ""): string | undefined {
  return /^(?:0x)?([\da-f]{64})$/i.exec(text)?.[1]?.toLowerCase();
}

/** Reads an account's number, unless it has a check letter that is wrong. */
export function accountIn(text = ""): bigint | undefined {
  try {
    return wholeNumber(text) ?? parseAccount(text);
  } catch {
    return undefined;
  }
}
