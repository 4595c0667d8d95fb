import type { ComponentChildren } from "preact";
import type { Chain } from "../../src/chain.js";
import { Nothing } from "../../src/parts/states.js";
import type { Tab } from "./parts/frame.js";
import { lazy } from "./parts/lazy.js";
import { Home, Sent } from "./screens/home.js";
import { FindWithdrawal } from "./screens/leftovers.js";
import { Pay } from "./screens/pay.js";
import { Receipt } from "./screens/receipt.js";
import { Withdraw } from "./screens/withdraw.js";
import type { Action } from "./store.js";
import { tradingPage } from "./trade/result.js";

const Request = lazy(async () => (await import("./later.js")).Request);
const Requests = lazy(async () => (await import("./later.js")).Requests);
const EarmarkPage = lazy(async () => (await import("./later.js")).EarmarkPage);
const Account = lazy(async () => (await import("./later.js")).Account);
const ReplaceSpare = lazy(async () => (await import("./later.js")).ReplaceSpare);
const Trade = lazy(async () => (await import("./trade/index.js")).Trade);
const Statement = lazy(async () => (await import("./later.js")).Statement);

export const TABS: Tab[] = [
  { label: "Home", icon: "home", pages: ["", "action", "sent", "pay", "request", "earmark", "withdraw"] },
  { label: "Trade", icon: "trade", pages: ["trade"] },
  { label: "Activity", icon: "statement", pages: ["statement"] },
  { label: "Account", icon: "account", pages: ["account", "spare", "find"] },
];

/** The page whose tab is lit. An order's receipt belongs with trading. */
export function sectionOf(chain: Chain, [name = "", id]: string[], actions: Action[]): string {
  return name === "action" && actions.some((one) => one.id === id && tradingPage(chain, one)) ? "trade" : name;
}

export function page([name = "", ...route]: string[]): ComponentChildren {
  const [first = ""] = route;
  const pages: Record<string, ComponentChildren> = {
    "": <Home />,
    sent: <Sent />,
    action: <Receipt key={first} id={first} />,
    pay: <Pay key={route.join("/")} route={route} />,
    request: first ? <Request key={first} reference={first} /> : <Requests />,
    earmark: <EarmarkPage key={route.join("/")} route={route} />,
    withdraw: <Withdraw />,
    trade: <Trade route={route} />,
    statement: <Statement />,
    account: <Account />,
    spare: <ReplaceSpare />,
    find: <FindWithdrawal />,
  };
  return new Map(Object.entries(pages)).get(name) ?? <Nothing title="There is no such page">Check the link.</Nothing>;
}
