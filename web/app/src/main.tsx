import "./styles/index.css";
import { render } from "preact";
import { useEffect, useErrorBoundary, useMemo, useState } from "preact/hooks";
import { Chain, ChainContext } from "../../src/chain.js";
import { Nothing } from "../../src/parts/states.js";
import { usePoll } from "../../src/poll.js";
import { newKey } from "./keys.js";
import { Connecting, Frame } from "./parts/frame.js";
import { Welcome } from "./screens/welcome.js";
import { Shell } from "./shell.js";
import { connect } from "./standing.js";
import { load, onChange, type Stored } from "./store.js";

function App({ first }: { first: Stored }) {
  const [stored, setStored] = useState(first);
  const refresh = () => load().then(setStored);
  useEffect(() => {
    void refresh();
    return onChange(() => void refresh());
  }, []);
  const { data: client, error } = usePoll(connect, [], (connected) => (connected ? Infinity : 0));
  const chain = useMemo(() => client && new Chain(client), [client]);
  const [broken] = useErrorBoundary() as [unknown, () => void];
  const { device } = stored;
  if (broken instanceof Error) {
    return <Obstacle title="The app has stopped" why={`Reload the page. Nothing is sent twice. (${broken.message})`} />;
  }
  return (
    <ChainContext.Provider value={chain}>
      {!device ? (
        <Welcome client={client} />
      ) : client ? (
        <Shell key={device.phone.publicKey} client={client} stored={{ ...stored, device }} refresh={refresh} />
      ) : (
        <Connecting error={error} stored={stored} />
      )}
    </ChainContext.Provider>
  );
}

function Obstacle({ title, why }: { title: string; why: string }) {
  return (
    <Frame>
      <Nothing title={title}>{why}</Nothing>
    </Frame>
  );
}

async function start() {
  if (!isSecureContext) {
    const why =
      "A browser keeps keys only for a page whose address starts with https://, or is on localhost. Open the app at such an address, or ask its operator for one.";
    return <Obstacle title="This address is not secure" why={why} />;
  }
  // A static host may not send the header that forbids frames.
  if (top !== self) {
    return <Obstacle title="Open the app in its own tab" why="Inside another site’s page, it could be made to pay." />;
  }
  const [key, stored] = await Promise.allSettled([newKey(), load()]);
  if (key.status === "rejected") {
    return <Obstacle title="This browser is too old" why="It cannot make Ed25519 keys. Update it, and try again." />;
  }
  if (stored.status === "rejected") {
    return <Obstacle title="This browser cannot keep keys" why="Allow this site to store data, and try again." />;
  }
  return <App first={stored.value} />;
}

render(await start(), document.body);
