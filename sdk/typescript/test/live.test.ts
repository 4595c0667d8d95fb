import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { RelayError, RestoredError } from "../src/errors.js";
import { Refusal_Code } from "../src/gen/quayside/v1/sequencer_pb.js";
import { Live, type LiveUpdate } from "../src/live.js";
import { SigningPin } from "../src/signing.js";
import { RelaySocket } from "../src/socket.js";

/** A request that a scripted relay awaits, or else a message that it sends. */
type Step = Record<string, unknown>;
interface Case {
  name: string;
  channels: string[];
  connections: Step[][];
  told: string[];
}

const chainId = "ab".repeat(20);

function scriptedSocket(steps: Step[]): WebSocket {
  const play = () => {
    while (steps[0] && !steps[0].asked) {
      socket.onmessage({ data: JSON.stringify(steps.shift()) });
    }
    if (steps.length === 0) {
      socket.onclose();
    }
  };
  const socket = {
    onmessage: (event: { data: string }): unknown => event,
    onclose: () => undefined,
    close: () => undefined,
    send(text: string) {
      const { subscribe, unsubscribe, after, bookmark } = JSON.parse(text) as Record<string, string | undefined>;
      const asked = unsubscribe ? `end ${unsubscribe}` : [subscribe, after ?? bookmark].filter(Boolean).join(" after ");
      assert.equal(asked || "sent", steps.shift()?.asked);
      setImmediate(play);
    },
  };
  steps.unshift({ type: "hello", chainId, signingId: steps[0]?.restored ? `${chainId.slice(0, -2)}00` : chainId });
  setImmediate(play);
  return socket as unknown as WebSocket;
}

function scripted(...connections: Step[][]): Live {
  return new Live({
    relays: ["relay.test:7500"],
    open: () => scriptedSocket(connections.shift() ?? []),
    chainId,
    signing: new SigningPin(),
    saw: () => undefined,
    until: async function* (_, feed) {
      yield* feed(new AbortController().signal);
    },
  });
}

function describe({ type, cursor, trades, book, account, events }: LiveUpdate): string {
  if (account) {
    const lots = account.orders.list().reduce((sum, order) => sum + order.lots, 0n);
    const owns = [...account.balances.values()].reduce((sum, { available, held }) => sum + available + held, 0n);
    return `${type} ${events.length} events, lots ${lots}, owns ${owns}`;
  }
  const levels = [...(book?.bids ?? []), ...(book?.asks ?? [])].map(({ price, lots }) => `${price}x${lots}`);
  return [type, cursor?.height, ...trades.map(({ id }) => id), ...levels].filter(Boolean).join(" ");
}

const cases = readFileSync(new URL("../../../internal/lab/cases/live.json", import.meta.url), "utf8");
for (const { name, channels, connections, told: wanted } of JSON.parse(cases) as Case[]) {
  test(name, async () => {
    const [live, told] = [scripted(...connections).subscribe(...channels), [] as string[]];
    try {
      for await (const update of live.updates()) {
        if (told.push(describe(update)) === wanted.length) {
          break;
        }
      }
    } catch (error) {
      assert.ok(error instanceof RelayError || error instanceof RestoredError, String(error));
      told.push(`error: ${error instanceof RelayError ? error.code : "restored"}`);
    }
    assert.deepEqual(told, wanted);
  });
}

test("a channel that is taken again gets nothing of its last subscription", async () => {
  const trade = (height: number, id: string) => ({ type: "update", channel: "trades/0", height, trades: [{ id }] });
  const live = scripted([
    { asked: "trades/0" },
    trade(8, "b"),
    { asked: "end trades/0" },
    { asked: "trades/0 after 2" },
    trade(9, "c"),
    { type: "unsubscribed", channel: "trades/0" },
    trade(3, "a"),
  ]).subscribe("trades/0");
  const told: string[] = [];
  for await (const update of live.updates()) {
    if (told.push(describe(update)) === 2) {
      break;
    }
    live.unsubscribe("trades/0").resume({ height: 2, signingId: chainId }, "trades/0");
  }
  assert.deepEqual(told, ["update 8 b", "update 3 a"]);
});

test("an account that the feed has already, as a signer's does, resumes from a bookmark", async () => {
  const channel = "provisional/account/3";
  const live = scripted([{ asked: `${channel} after 1-2-3` }, { type: "subscribed", channel, provisional: true }]);
  for await (const update of live.subscribe(channel).resumeAccount(3, "1-2-3").updates()) {
    assert.equal(describe(update), "subscribed");
    break;
  }
});

for (const code of ["MALFORMED", "BAD_SIGNATURE", "REVOKED_KEY", "SEQUENCE_GAP", "TOO_SOON", "OVERLOADED"]) {
  test(`a relay's ${code} only sends a signer to the sequencers`, async () => {
    const refused = { status: "REFUSED", refusal: { code, retryAfterMs: 3_600_000 } };
    const { signal } = new AbortController();
    const socket = new RelaySocket(
      scriptedSocket([{ asked: "sent" }, { type: "receipts", id: 1, receipts: [refused] }]),
    );
    await socket.read(signal);
    const { receipts } = await socket.submit([new Uint8Array(1)], "", signal);
    assert.deepEqual([receipts[0]?.refusal?.code, receipts[0]?.refusal?.retryAfterMs], [Refusal_Code.UNAVAILABLE, 0]);
  });
}
