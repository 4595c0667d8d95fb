import { formatAccount } from "@tidewell/quayside";
import type { ComponentChildren } from "preact";
import { Loaded, Nothing, Notice } from "../../../src/parts/states.js";
import { href } from "../../../src/route.js";
import { isUnderWay } from "../act.js";
import { settings } from "../settings.js";
import type { Stored } from "../store.js";
import { plainly } from "../words.js";
import { Icon, type IconName } from "./icon.js";

export function Frame(props: { account?: bigint; tabs?: ComponentChildren; children: ComponentChildren }) {
  return (
    <>
      <header class="bar">
        <img src="icon.svg" alt="" width="26" height="26" />
        <b>Quayside</b>
        {settings.devnet && <span class="test">Test money</span>}
        {props.account !== undefined && <span class="aside">Account {formatAccount(props.account)}</span>}
      </header>
      <main>{props.children}</main>
      {props.tabs}
    </>
  );
}

export interface Tab {
  label: string;
  icon: IconName;
  /** It leads to the first. */
  pages: string[];
}

export function Tabs({ tabs, section }: { tabs: Tab[]; section: string }) {
  return (
    <nav class="tabs" aria-label="Sections">
      {tabs.map(({ label, icon, pages }) => (
        <a href={href(pages[0] ?? "")} aria-current={pages.includes(section) ? "page" : undefined}>
          <Icon name={icon} />
          {label}
        </a>
      ))}
    </nav>
  );
}

export function Connecting({ error, behind, stored }: { error?: Error; behind?: boolean; stored: Stored }) {
  return (
    <Frame>
      <div class="stack connecting">
        {error ? (
          <Nothing title="No connection">{plainly(error)} The app keeps trying.</Nothing>
        ) : behind ? (
          <Nothing title="The exchange is catching up">
            Your account shows as soon as its records are up to date.
          </Nothing>
        ) : (
          <Loaded from={{}}>{() => null}</Loaded>
        )}
        {stored.device?.cancels?.map(({ title }) => (
          <Notice tone="warn" title={`${title}:`}>
            this is saved, and is sent once the app connects.
          </Notice>
        ))}
        {stored.actions.filter(isUnderWay).map(({ title }) => (
          <Notice tone="warn" title={`${title}:`}>
            this may have gone through. Do not send it again.
          </Notice>
        ))}
      </div>
    </Frame>
  );
}
