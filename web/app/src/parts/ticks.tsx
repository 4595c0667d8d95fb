import type { verifier } from "@tidewell/quayside";
import { useState } from "preact/hooks";
import { Hash } from "../../../src/parts/layout.js";

/** A list of keys, each ticked to be revoked unless it is kept: the list, and the public keys of both kinds. */
export function useTicks(keys: verifier.Key[], keptAtFirst: string[] = []) {
  const [kept, setKept] = useState(keptAtFirst);
  return {
    kept,
    unwanted: keys.map(({ publicKey }) => publicKey).filter((key) => !kept.includes(key)),
    list: keys.map(({ publicKey, tradeOnly }) => (
      <label class="tick">
        <input
          type="checkbox"
          checked={!kept.includes(publicKey)}
          onChange={({ currentTarget }) =>
            setKept(currentTarget.checked ? kept.filter((one) => one !== publicKey) : [...kept, publicKey])
          }
        />
        <span>
          Revoke {tradeOnly && "trading "}key <Hash of={publicKey} />
        </span>
      </label>
    )),
  };
}
