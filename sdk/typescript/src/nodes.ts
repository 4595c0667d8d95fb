/** How a client chooses among the nodes of a role, and how long it waits between them. */
import { InputError } from "./errors.js";

const FIRST_BACKOFF_MS = 20;
const LONGEST_BACKOFF_MS = 500;

export function urlOf(address: string): string {
  const url = address.includes("://") ? address : `http://${address}`;
  if (!/^https?:/i.test(url) || !URL.canParse(url)) {
    throw new InputError(`${JSON.stringify(address)} is not an address such as host:7400 or https://host:7400`);
  }
  return url;
}

/** Spreads clients over the nodes, also when one fails. */
export function shuffled(addresses: readonly string[]): string[] {
  return addresses
    .map((address) => ({ address, place: Math.random() }))
    .sort((a, b) => a.place - b.place)
    .map(({ address }) => address);
}

/** Doubles with each earlier failure, with jitter so that clients do not return together. */
export function backoffMs(failures: number): number {
  return (Math.min(FIRST_BACKOFF_MS * 2 ** failures, LONGEST_BACKOFF_MS) * (1 + Math.random())) / 2;
}
