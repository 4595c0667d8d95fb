/** The app of a phone that has keys: its session, the work that goes on behind every screen, and the warnings. */
import { type Client, RestoredError } from "@tidewell/quayside";
import { useEffect, useRef, useState } from "preact/hooks";
import { useChain } from "../../src/chain.js";
import { Notice } from "../../src/parts/states.js";
import { usePoll } from "../../src/poll.js";
import { useRoute } from "../../src/route.js";
import { act, isUnderWay } from "./act.js";
import { follow, once } from "./follow.js";
import { page, sectionOf, TABS } from "./pages.js";
import { Connecting, Frame, Tabs } from "./parts/frame.js";
import { KeyWarnings } from "./parts/key-warnings.js";
import { NoAccess, NoAccount } from "./screens/outside.js";
import { type Session, SessionContext } from "./session.js";
import { hasHad, readStanding, signerOn, type Standing } from "./standing.js";
import { changeDevice, onReading, shareReading, type Stored } from "./store.js";
import { keepKeys } from "./upkeep.js";

const FOLLOW_MS = 1000;
/** For what is shown or signed with no review. A review reads the fees itself. */
const FEES_MS = 60_000;

interface Props {
  client: Client;
  stored: Required<Stored>;
  refresh: () => Promise<void>;
}

function sessionOf({ client, stored, refresh }: Props, { state, status }: Standing): Session | undefined {
  const { phone, spare } = stored.device;
  const signer = state && signerOn(state, stored.device);
  if (!signer) {
    return undefined;
  }
  const { key, entry } = signer;
  return {
    ...stored,
    client,
    account: state.account,
    state,
    status,
    entry,
    available: (asset) => state.balances.find((balance) => balance.asset === asset)?.available ?? 0n,
    act: async (intent, options) => {
      if (key === phone && spare && stored.device.madePaper) {
        // A takeover takes this key's signature for proof that the spare is gone.
        shareReading({ signingId: client.chain.signingId, state });
        await changeDevice(() => ({ spare: undefined }));
      }
      await act(client, key, entry, intent, options);
      await refresh().catch(() => undefined); // it is saved, so this call must not fail
    },
  };
}

function Warnings({ status, offline, restored }: { status: Standing["status"]; offline: boolean; restored?: boolean }) {
  return (
    <>
      {status.diverged && (
        <div class="alarm" role="alert">
          <strong>The ledger has accepted false records.</strong>
          Do not deposit, and do not rely on payments or withdrawals here.
        </div>
      )}
      {offline ? (
        <Notice tone="bad" title="No connection.">
          This is the last that the app heard. It keeps trying, and sends nothing twice.
        </Notice>
      ) : (
        status.freshness?.stale && (
          <Notice tone="warn" title="This may be out of date.">
            The exchange is running late. What you send can take longer, so do not send it again.
          </Notice>
        )
      )}
      {restored && (
        <Notice tone="warn" title="The exchange was restored from a backup.">
          Its latest payments, trades and withdrawals were lost, even final ones. Your balance and activity show what
          stands now. Check what you paid and were paid lately: the app pays nothing again by itself.
          <button class="button" onClick={() => void changeDevice(() => ({ restored: false }))}>
            I understand
          </button>
        </Notice>
      )}
    </>
  );
}

export function Shell(props: Props) {
  const { client, stored } = props;
  const { device } = stored;
  const chain = useChain();
  const route = useRoute();
  const { data: standing, error } = usePoll(
    () => readStanding(client),
    [],
    () => chain.blockMs,
  );
  useEffect(() => {
    if (error instanceof RestoredError) {
      location.reload(); // nothing that this page has read holds any more
    }
  }, [error]);
  // Any tab's upkeep lets go of the spare key once it reads the phone's own, which the poll may not have read yet.
  const [upkept, setUpkept] = useState<Standing["state"]>();
  useEffect(() => onReading(({ signingId, state }) => signingId === client.chain.signingId && setUpkept(state)), []);
  const hasOwn = (state: Standing["state"]) => state !== undefined && hasHad(state, device.phone.publicKey);
  const state = hasOwn(upkept) && !hasOwn(standing?.state) ? upkept : standing?.state;
  const session = standing && sessionOf(props, { ...standing, state });

  // A step that fails is tried again at the next tick.
  const work = useRef<() => void>(undefined);
  work.current = () => {
    if (device.signingId === client.chain.signingId) {
      follow(client, stored, standing?.status.agreedBatch ?? 0n).catch(console.warn);
    }
    if (session && !session.state.freshness?.stale) {
      once("keys", () => keepKeys(session)).catch(console.warn);
    }
    for (const intent of device.cancels ?? []) {
      once(intent.id, async () => session?.act(intent, { again: true })).catch(console.warn);
    }
  };
  useEffect(() => work.current?.(), [stored.actions]);
  useEffect(() => {
    const timer = setInterval(() => work.current?.(), FOLLOW_MS);
    return () => clearInterval(timer);
  }, []);
  useEffect(() => {
    const timer = setInterval(() => void (document.hidden || client.refreshFees().catch(console.warn)), FEES_MS);
    return () => clearInterval(timer);
  }, []);

  const change = stored.actions.find(({ id }) => id === device.change?.id);
  const isUnread =
    change?.signingId === client.chain.signingId && (change.posted?.height ?? 0n) > (state?.position?.height ?? 0n);
  if (!session && change && (isUnderWay(change) || isUnread)) {
    return <Connecting error={error} stored={stored} />;
  }
  // A verifier that is behind may not have come to this account or key yet.
  if (!standing || (!session && (standing.state ?? standing.status).freshness?.stale)) {
    return <Connecting error={error} behind={standing !== undefined} stored={stored} />;
  }
  return (
    <SessionContext.Provider value={session}>
      <Frame
        account={session?.account}
        tabs={session && <Tabs tabs={TABS} section={sectionOf(chain, route, stored.actions)} />}
      >
        <Warnings status={standing.status} offline={error !== undefined} restored={device.restored} />
        {session && <KeyWarnings />}
        {stored.errands.length > 0 && (
          <Notice tone="info" title="An earlier account’s withdrawal is not finished.">
            While the app is open, it goes on to the address that was given then.
          </Notice>
        )}
        {session ? (
          page(route)
        ) : standing.state || !device.spare ? (
          <NoAccess {...stored} state={standing.state} />
        ) : (
          <NoAccount device={device} />
        )}
      </Frame>
    </SessionContext.Provider>
  );
}
