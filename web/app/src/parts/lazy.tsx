import type { FunctionComponent } from "preact";
import { useEffect, useState } from "preact/hooks";
import { Loaded, Nothing } from "../../../src/parts/states.js";

/** A section whose code is fetched when it is first shown. */
export function lazy<Props extends object>(load: () => Promise<FunctionComponent<Props>>): FunctionComponent<Props> {
  let Found: FunctionComponent<Props> | undefined;
  return function Lazy(props) {
    const [settled, setSettled] = useState(false);
    useEffect(() => {
      void Promise.allSettled([load().then((section) => (Found = section))]).then(() => setSettled(true));
    }, []);
    if (Found) {
      return <Found {...props} />;
    }
    // A browser remembers a failed import until the page is loaded again.
    return settled ? (
      <>
        <Nothing title="This could not be loaded">Check your connection.</Nothing>
        <button class="button" onClick={() => location.reload()}>
          Try again
        </button>
      </>
    ) : (
      <Loaded from={{}}>{() => null}</Loaded>
    );
  };
}
