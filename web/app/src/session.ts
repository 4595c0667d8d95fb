import type { Client, verifier } from "@tidewell/quayside";
import { createContext } from "preact";
import { useContext } from "preact/hooks";
import type { ActOptions } from "./act.js";
import type { Intent, Stored } from "./store.js";

/** What every screen of a phone with an account has. */
export interface Session extends Required<Stored> {
  client: Client;
  account: bigint;
  /** Read again every second or so. */
  state: verifier.GetAccountResponse;
  status: verifier.GetVerifierStatusResponse;
  /** The key that signs. */
  entry: verifier.Key;
  available: (asset: number) => bigint;
  /** Signs an intent once, and sees it through any reload. If it throws, nothing was sent. */
  act: (intent: Intent, options?: ActOptions) => Promise<void>;
}

export const SessionContext = createContext<Session | undefined>(undefined);

export function useSession(): Session {
  const session = useContext(SessionContext);
  if (!session) {
    throw new Error("a screen was drawn before the account was known");
  }
  return session;
}
