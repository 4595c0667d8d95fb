import { InputError } from "./errors.js";
import type { Asset, Market } from "./gen/quayside/v1/verifier_pb.js";
import type { Whole } from "./operations.js";

/** A count of an asset's smallest unit. */
export interface Amount {
  asset: number;
  units: Whole;
}

interface Listed {
  assets: readonly Asset[];
  markets: readonly Market[];
  catalogRevision: bigint;
}

/** What a count of one (a unit, a lot or a tick) is worth as people write it: `over / under` of `symbol`. */
interface Step {
  over: bigint;
  under: bigint;
  symbol: string;
}

/** Digits with an optional decimal point, and commas only between thousands. */
const NUMBER = /^(\d+|[1-9]\d{0,2}(?:,\d{3})+)(?:\.(\d+))?$/;
const SCIENTIFIC = /^\d+(\.\d+)?e[+-]?\d+$/i;
const MOST_NAMED = 32;
const LONGEST_NUMBER = 60;
/** For a step, such as a third, that no number of decimals shows exactly. */
const INEXACT_PLACES = 9;

/** A chain's assets and markets, and their amounts as people write them. Nothing that it reads is ever rounded. */
export class Catalog {
  #listed: Listed;

  constructor(assets: readonly Asset[], markets: readonly Market[], catalogRevision = 0n) {
    this.#listed = { assets, markets, catalogRevision };
  }

  get assets(): readonly Asset[] {
    return this.#listed.assets;
  }

  get markets(): readonly Market[] {
    return this.#listed.markets;
  }

  /** It rises with each listing, halt, reopening and close. */
  get revision(): bigint {
    return this.#listed.catalogRevision;
  }

  /** Takes a newer revision. A reader does so by itself, before it returns an answer that needs one. */
  update(listed: Listed): void {
    if (listed.catalogRevision > this.revision) {
      this.#listed = listed;
    }
  }

  /** Finds an asset by its number, or by its symbol in any letter case. */
  asset(name: string | number): Asset {
    return find("asset", this.assets, name, (asset) => asset.symbol);
  }

  /** Finds a market by its number, or by its name in any letter case. */
  market(name: string | number): Market {
    return find("market", this.markets, name, (market) => market.name);
  }

  /** Reads text such as `1,250.50 USD`. */
  parseAmount(text: string): Amount & { units: bigint } {
    const [number, symbol, extra] = text.trim().split(/\s+/);
    if (number === undefined || symbol === undefined || extra !== undefined) {
      const example = `1,250.50 ${this.asset(0).symbol}`;
      throw new InputError(`${JSON.stringify(text)} is not an amount and an asset, such as "${example}"`);
    }
    return { asset: this.asset(symbol).id, units: count(number, this.#unit(symbol)) };
  }

  /** Reads an amount of a market's base asset, such as `40`, as a count of lots. */
  parseLots(market: string | number, text: string): bigint {
    return count(text.trim(), this.#lot(market));
  }

  /** Reads the price of one whole unit of a market's base asset, such as `12.50`, as ticks. */
  parsePrice(market: string | number, text: string): bigint {
    return count(text.trim(), this.#tick(market));
  }

  formatAmount(asset: string | number, units: Whole): string {
    return written(BigInt(units), this.#unit(asset));
  }

  formatLots(market: string | number, lots: Whole): string {
    return written(BigInt(lots), this.#lot(market));
  }

  formatPrice(market: string | number, ticks: Whole): string {
    return written(BigInt(ticks), this.#tick(market));
  }

  #unit(asset: string | number): Step {
    const { decimals, symbol } = this.asset(asset);
    return { over: 1n, under: 10n ** BigInt(decimals), symbol };
  }

  #lot(market: string | number): Step {
    const { base, lot } = this.market(market);
    return { ...this.#unit(base), over: lot };
  }

  #tick(market: string | number): Step {
    const { quote, tick } = this.market(market);
    const unit = this.#unit(quote);
    const lot = this.#lot(market);
    return { over: tick * lot.under, under: unit.under * lot.over, symbol: unit.symbol };
  }
}

function find<T>(kind: string, all: readonly T[], name: string | number, nameOf: (item: T) => string): T {
  const found =
    typeof name === "number" ? all[name] : all.find((item) => nameOf(item).toUpperCase() === name.toUpperCase());
  if (found === undefined) {
    const known = all.slice(0, MOST_NAMED).map(nameOf).join(", ");
    const others = all.length > MOST_NAMED ? ` and ${all.length - MOST_NAMED} more` : "";
    throw new InputError(`there is no ${kind} ${JSON.stringify(name)}; the ${kind}s are ${known}${others}`);
  }
  return found;
}

function count(text: string, step: Step): bigint {
  const [, whole, decimals = ""] = (text.length <= LONGEST_NUMBER ? NUMBER.exec(text) : null) ?? [];
  if (SCIENTIFIC.test(text)) {
    throw new InputError(
      `${JSON.stringify(text)} is in scientific notation, which may have lost digits; write it in full`,
    );
  }
  if (whole === undefined) {
    throw new InputError(
      `${JSON.stringify(text)} is not a number like 1250.50 or 1,250.50: ` +
        "the decimal mark is a point, and commas only separate thousands",
    );
  }
  // With fewer than three decimals in use, "1.250" could be a European thousand.
  if (decimals.length === 3 && whole.length <= 3 && !whole.startsWith("0") && places(step) < 3) {
    throw new InputError(
      `"${text}" is ambiguous, since ${step.symbol} has no third decimal here: ` +
        `leave out the last digit, or write ${whole}${decimals} if the point separates thousands`,
    );
  }
  const over = BigInt(whole.replaceAll(",", "") + decimals) * step.under;
  const under = 10n ** BigInt(decimals.length) * step.over;
  if (over % under !== 0n) {
    throw new InputError(`${text} is not a multiple of ${written(1n, step)}`);
  }
  if (over / under >= 2n ** 64n) {
    throw new InputError(`${text} ${step.symbol} is too large`);
  }
  return over / under;
}

/** The decimals that show a step exactly, or a fair number if none can. */
function places({ over, under }: Step): number {
  let [divisor, rest] = [over, under];
  while (rest !== 0n) {
    [divisor, rest] = [rest, divisor % rest];
  }
  let left = under / divisor;
  let needed = 0;
  for (; left % 2n === 0n || left % 5n === 0n; needed++) {
    left /= (left % 2n === 0n ? 2n : 1n) * (left % 5n === 0n ? 5n : 1n);
  }
  return left === 1n ? needed : needed + INEXACT_PLACES;
}

function written(steps: bigint, step: Step): string {
  if (steps < 0n) {
    return `-${written(-steps, step)}`;
  }
  const decimals = places(step);
  const scale = 10n ** BigInt(decimals);
  const scaled = (2n * steps * step.over * scale + step.under) / (2n * step.under);
  const fraction = decimals > 0 ? `.${String(scaled % scale).padStart(decimals, "0")}` : "";
  return `${String(scaled / scale).replace(/\B(?=(\d{3})+$)/g, ",")}${fraction} ${step.symbol}`;
}
